"""Generates nested containers, and writes the lines that tgfs must show for expressions on them."""

import array
import collections
import errno
import json
import random
import sys
import threading

generator = random.Random(sys.version_info[1])
SEQUENCES = (list, tuple, collections.deque)


class Options:
    def __init__(self):
        self.parent = self
        self.rate = 0.5
        self.sizes = [1, 2]


def generate_value(depth):
    if depth == 3 or generator.random() < 0.15 * depth:
        number = generator.randint(-(10**20), 10**20)
        return generator.choice(
            [None, True, number, number / 7, "é" * (number % 100), complex(number % 3, -1.5)]
        )
    items = [generate_value(depth + 1) for _ in range(generator.randint(1, 4))]
    if generator.random() < 0.3:
        return {generator.choice([index, f"k.{index}"]): item for index, item in enumerate(items)}
    return generator.choice(SEQUENCES)(items)


def format_scalar(value):
    return json.dumps(value, ensure_ascii=False) if isinstance(value, str) else repr(value)


def list_items(value):
    items = (
        value.items() if isinstance(value, dict) else enumerate(value) if isinstance(value, SEQUENCES) else []
    )
    return [(f"[{format_scalar(key)}]", item) for key, item in items]


def list_lines(value, path=""):
    lines = [line for key, item in list_items(value) for line in list_lines(item, path + key)]
    return lines or [f"{path}: {format_scalar(value)}" if path else format_scalar(value)]


def wait(step, barrier):
    barrier.wait()
    threading.Event().wait()


data = [generate_value(0) for _ in range(10)]
queue = collections.deque(range(200))
queue.rotate(70)
losses = [0.5, float("nan"), -1.0]
members = {"b", 3, "a", 4}
members.remove(4)
cycle = [1]
cycle.append(cycle)
counts = array.array("h", [5, -6, 7])
packet = bytearray(b"ab")
header = b"go\0"
options = Options()
step = 1
stride = 3
large = list(range(20000))
expected = {
    "values/queue[-1]": [str(queue[-1])],
    "values/queue[150:10:-60]": [f"[{index}]: {queue[index]}" for index in range(150, 10, -60)],
    "values/large[10:20][-1]": ["19"],
    "values/large": [*list_lines(large)[:16384], "[omitted values]: <too many>"],
    "values/members": ['{}: "a"', '{}: "b"', "{}: 3"],
    "values/cycle": ["[0]: 1", "[1]: <list, length 2>"],
    "values/counts[1:]": ["[1]: -6", "[2]: 7"],
    "values/header": [r'b"go\x00"'],
    "values/header[1]": ["111"],
    "values/packet[1]": ["98"],
    "values/options": ["parent: <Options>", "rate: 0.5", "sizes[0]: 1", "sizes[1]: 2"],
    "values/step": ["1"],
    "threads/1/values/large[step*stride]": ["6"],
    "threads/1/values/step": ["2"],
    "threads/1/values/wait.step": ["2"],
    "threads/1/values/::step": ["1"],
    "values/sys.argv[1]": [json.dumps(sys.argv[1])],
    "values/losses[3]": [f"errno {errno.ERANGE}"],
    "values/options.missing": [f"errno {errno.ENOENT}"],
    "values/step[0]": [f"errno {errno.EINVAL}"],
    "summaries/losses": ["shape: [3]", "min: -1.0", "max: 0.5", "nan_count: 1", "first_nan: [1]"],
    "summaries/large[5::2]": ["type: int", "min: 5", "max: 19999"],
}
for index, value in enumerate(data):
    for key, item in [("", value), *list_items(value)]:
        expected[f"values/data[{index}]{key}"] = list_lines(item)
barrier = threading.Barrier(2)
threading.Thread(target=wait, args=(2, barrier), daemon=True).start()
barrier.wait()
with open(sys.argv[1], "w") as file:
    json.dump(expected, file)
print(flush=True)
sys.stdin.read()
