"""Holds a variable of each kind. Its argument is the step at which it blocks."""

import collections
import json
import os
import sys
import types


class Trainer:
    def __init__(self):
        self.epoch = 3
        self.options = {"rate": 0.25}

    def fit(self, step, *extra):
        negative, large, huge, ratio, whole = -5, 2**100, 2**200, 0.1, 2.0  # noqa: F841
        is_ready, nothing, name, long_text = True, None, 'größe "\n', "x" * 81  # noqa: F841
        batch, queue, impostor = [1, 2, 3], collections.deque([1]), type("int", (), {})()  # noqa: F841
        captured, deleted = step + 1, 0
        del deleted

        def wait():
            os.write(1, b"ready\n")
            os.read(0, 1)
            return captured

        wait()


class Point:
    __slots__ = ("x", "y")


global_step = int(sys.argv[1])
trainer, inspected, point, namespace = Trainer(), Trainer(), Point(), types.SimpleNamespace(seed=9)
vars(inspected)["epoch"] = 4
point.y = 6
json.decoder.counter = 11
trainer.fit(global_step, 1)
