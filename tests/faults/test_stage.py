"""The harness reads the clients' record while they are writing it."""

import json

from faults import record, stage


def test_the_rest_of_a_half_written_line_is_not_read_as_a_line(tmp_path, monkeypatch):
    text = "".join(json.dumps({"kind": kind, "status": 200, "step": 1, "answer": [{"step": 1}]}) + "\n"
                   for kind in record.QUESTION_SHARES)
    path = tmp_path / "clients.jsonl"
    path.write_text(text[:-10])

    class FinishedWhileRead:
        """The writer finishes its line just after the reader has reached the end of the file."""

        def __init__(self, name):
            self.file = open(name)

        def __enter__(self):
            for line in self.file:
                if not line.endswith("\n"):
                    with open(path, "a") as writer:
                        writer.write(text[-10:])
                yield line

        def __exit__(self, *_):
            self.file.close()

    monkeypatch.setattr(stage, "open", FinishedWhileRead, raising=False)
    unstarted = object.__new__(stage.Stage)
    unstarted.out = tmp_path
    unstarted.expect_every_kind_of_answer()
    assert path.read_text() == text
