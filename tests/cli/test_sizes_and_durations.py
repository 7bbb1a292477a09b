"""Flags read numbers as people write them, or say what is wrong."""

import re

import pytest

from support.consortium import Consortium


@pytest.fixture
def doctor(driftwell, tmp_path):
    with Consortium(tmp_path, "a") as labs:
        flags = labs.flags("b", labs.invite("north"))
        yield lambda *more: driftwell("doctor", *more, *flags, check=False)


@pytest.mark.parametrize("size, gigabytes", [("1.5GB", 1.5), ("016GB", 16), ("2.5 GiB", 2.7), (".5g", 0.5),
                                             ("0900000000", 0.9)])
def test_a_size_is_a_decimal_number(doctor, size, gigabytes):
    done = doctor("--memory", size, "--disk", "1.8TB", "--bandwidth", "12.5MB")
    assert float(re.search(r"([0-9.]+) GB of memory", done.stdout)[1]) == gigabytes


@pytest.mark.parametrize("flag, value, cause", [
    ("--memory", "16000", "64 MB"), ("--memory", "1,5GB", "not a size"), ("--memory", "1.2.3GB", "not a size"),
    ("--disk", "-5GB", "not a size"), ("--disk", "0x10GB", "not a size"), ("--disk", "0.1", "too small"),
    ("--disk", "20EB", "too large"), ("--disk", "", "not a size"), ("--bandwidth", "100Mb", "bits"),
    ("--query-share", "", "needs a number"), ("--url", "http://z\udcfcrich", "UTF-8")])
def test_a_doubtful_value_is_refused(doctor, flag, value, cause):
    done = doctor(flag, value)
    assert done.returncode == 2 and cause in done.stderr


def test_a_machines_name_must_be_utf_8(driftwell, tmp_path):
    done = driftwell("server", "--dir", tmp_path / "a", "--name", "a", "--machine", "z\udcfcrich", check=False)
    assert done.returncode == 2 and "--machine is not in UTF-8" in done.stderr


def test_a_duration_is_a_decimal_number(tmp_path):
    with Consortium(tmp_path, "a") as labs:
        assert labs.invite("north", "--expires", "1.5h").exists() and labs.invite("south", "--expires", "08h").exists()


def test_an_empty_end_is_no_run_without_end(driftwell, tmp_path):
    done = driftwell("evolve", "--ic", "plummer:n=10", "--until", "", "--out", tmp_path / "out.hdf5", check=False)
    assert done.returncode == 2 and "needs a number" in done.stderr
