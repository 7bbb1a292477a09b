"""Particles as NumPy arrays, and every file format that Driftwell reads, written without any of its code."""

import dataclasses
import struct

import h5py
import numpy as np

TYPES = 6


@dataclasses.dataclass
class Snapshot:
    type: np.ndarray
    id: np.ndarray
    mass: np.ndarray
    position: np.ndarray
    velocity: np.ndarray
    acceleration: np.ndarray = None
    potential: np.ndarray = None

    @classmethod
    def of(cls, position, velocity=0.0, mass=1.0, type=1):
        """Numbers the particles from 1. Anything but the positions may be one value for all."""
        position = np.array(position, float)
        count = len(position)
        return cls(np.full(count, type), np.arange(1, count + 1, dtype=np.uint64), np.full(count, mass, float),
                   position, np.full((count, 3), velocity, float))

    def __len__(self):
        return len(self.id)

    def __getitem__(self, rows):
        return Snapshot(*(None if column is None else column[rows] for column in vars(self).values()))

    def __add__(self, other):
        """Both sets, numbered afresh."""
        fields = "position", "velocity", "mass", "type"
        return Snapshot.of(*(np.concatenate([getattr(self, name), getattr(other, name)]) for name in fields))

    def counts(self):
        return np.bincount(self.type, minlength=TYPES)

    def by_type(self):
        return self[np.argsort(self.type, kind="stable")]

    def in_single_precision(self):
        rounded = {name: getattr(self, name).astype("f4").astype(float) for name in ("mass", "position", "velocity")}
        return dataclasses.replace(self, **rounded)


def read_hdf5(*paths):
    """The particles of these files, by rising ID."""
    fields = "ParticleIDs", "Masses", "Coordinates", "Velocities", "Acceleration", "Potential"
    groups = []
    for path in paths:
        with h5py.File(path) as file:
            for name in (name for name in file if name.startswith("PartType")):
                columns = [file[name][field][:] for field in fields if field in file[name]]
                groups.append([np.full(len(columns[0]), int(name[-1])), *columns])
    snapshot = Snapshot(*map(np.concatenate, zip(*groups)))
    return snapshot[np.argsort(snapshot.id)]


def count_in_yt_sphere(path, centre, radius):
    """How many particles yt finds there, when it is told nothing but the file's name."""
    import yt

    dataset = yt.load(path)
    dataset.index  # This settles the domain.
    sphere = dataset.sphere(dataset.arr(centre, "code_length"), (radius, "code_length"))
    return len(sphere["all", "particle_mass"])


def _mass_table(snapshot):
    """A type's mass where all its particles agree, else 0."""
    masses = (np.unique(snapshot.mass[snapshot.type == type]) for type in range(TYPES))
    return np.array([mass[0] if len(mass) == 1 else 0.0 for mass in masses])


def _parts(path, snapshot, files, suffix):
    if files == 1:
        return [(path, snapshot)]
    stem = path.name.removesuffix(suffix)
    return [(path.with_name(f"{stem}.{k}{suffix}"), snapshot[k::files]) for k in range(files)]


def write_hdf5(path, snapshot, files=1, real="f8", ids="u8", mass_table=False, time=0.0):
    """Returns the path of the first file."""
    table = _mass_table(snapshot) if mass_table else np.zeros(TYPES)
    parts = _parts(path, snapshot, files, ".hdf5")
    for name, part in parts:
        with h5py.File(name, "w") as file:
            file.create_group("Header").attrs.update(
                NumPart_ThisFile=part.counts(), NumPart_Total=snapshot.counts().astype("u4"), MassTable=table,
                NumPart_Total_HighWord=np.zeros(TYPES, "u4"), Time=time, NumFilesPerSnapshot=files)
            for type in np.unique(part.type):
                rows, group = part[part.type == type], file.create_group(f"PartType{type}")
                group["Coordinates"], group["Velocities"] = rows.position.astype(real), rows.velocity.astype(real)
                group["ParticleIDs"] = rows.id.astype(ids)
                if table[type] == 0:
                    group["Masses"] = rows.mass.astype(real)
    return parts[0][0]


def write_gadget(path, snapshot, files=1, real="f4", ids="u4", order="<", labelled=False, time=0.0):
    """Format 1, or with `labelled` format 2. Returns the path of the first file."""

    def record(contents):
        marker = struct.pack(order + "I", len(contents))
        return marker + contents + marker

    def block(label, contents):
        return (record(label + struct.pack(order + "I", len(contents) + 8)) if labelled else b"") + record(contents)

    table = _mass_table(snapshot)
    parts = _parts(path, snapshot, files, "")
    for name, part in parts:
        part = part.by_type()
        header = struct.pack(order + "6i6d2d2i6I2i", *part.counts(), *table, time, 0, 0, 0,
                             *snapshot.counts(), 0, files)
        columns = [(b"POS ", part.position, real), (b"VEL ", part.velocity, real), (b"ID  ", part.id, ids),
                   *([(b"POT ", np.zeros(len(part)), real)] if labelled else []),
                   (b"MASS", part.mass[table[part.type] == 0], real)]
        blocks = (block(label, values.astype(order + kind).tobytes()) for label, values, kind in columns if len(values))
        name.write_bytes(block(b"HEAD", header.ljust(256, b"\0")) + b"".join(blocks))
    return parts[0][0]


def write_tipsy(path, snapshot, order=">", padded=True, time=0.0):
    """Of types 0 (gas), 1 (dark) and 4 (stars)."""
    counts = snapshot.counts()[[0, 1, 4]]
    contents = struct.pack(order + "d5i", time, len(snapshot), 3, *counts) + bytes(4 * padded)
    for type, floats in (0, 12), (1, 9), (4, 11):
        rows = snapshot[snapshot.type == type]
        records = np.column_stack([rows.mass, rows.position, rows.velocity, np.ones((len(rows), floats - 7))])
        contents += records.astype(order + "f4").tobytes()
    path.write_bytes(contents)
    return path
