# Whole files of other codes were refused

**How it showed.** Of 41 inputs that other programs had written, three were wrongly refused. Files rebuilt from public bug reports showed more kinds.

| Kind | Cause | Now |
|---|---|---|
| GADGET-4's formats 1 and 2 | Its header has 24 bytes a type and 48 more, and not 256. | Read, for any number of types. |
| Unset totals, junk in their high words, or `NumPart_Total_HW` | All 64 bits were compared. | Only the low words are, if they are set. Each file is counted anyway, so only a loss of exactly 2^32 particles could pass. |
| `DynamicalMasses`, `Velocity`, `Mass`, PKDGRAV3's `classes` and units | Only GADGET's names were known. | Read. Another name for the masses counts only if `MassTable` has none, so no file changes its meaning. |
| Flat or transposed tables, and IDs as floats | One shape and kind were allowed. | Read, unless an ID is too large for its float. |
| LZF | HDF5 lacks h5py's filter, and blamed a folder. | Read with liblzf. Any other missing filter is named. |
| Tipsy in doubles, or beyond 2^32 particles | The size fitted no layout. | Read. The pad's high bits count only if the size needs them, since others leave junk there. |
| Tipsy with several frames | The same. | Refused, with the commands that cut one out. Taking the first or the last would be a guess. |
| Exactly 1024³ particles in format 1 | A block's marker wraps to 0 for both widths. | The greater width is tried first, and counts only if all later blocks fit. |
| 0.1 s for each HDF5 file | Each pass started a process for each file. | One process serves a pass. 100 files cost 3.5 times one. |
| yt and a split output with gas | yt looks for gas only in the file that it is given. | Each file has a `PartType0`, if need be an empty one. |
| `.TOML`, and a number in quotes | | Accepted. |

**A wrong guess.** We first tried the smaller width of a wrapped block against its closing marker. But a cold start's velocities are all zeros, and so look like markers anywhere.

**Test.** `tests/cli/test_files_of_other_codes.py`. It fails with release 0.5.0. Its files are written from descriptions of the formats, and not by those codes.
