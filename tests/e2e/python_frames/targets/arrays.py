"""Generates arrays, and tensors if PyTorch is installed, and writes the lines that tgfs must show."""

import importlib.util
import json
import random
import sys

import numpy as np

generator = random.Random(1)
expected = {}


def format_number(number):
    return str(number.astype("float32") if number.dtype == "float16" else number)


def generate_subscript(length):
    bounds = [generator.choice(["", generator.randint(-length - 1, length + 1)]) for _ in range(2)]
    return generator.choice(
        [str(generator.randrange(-length, length)), ":", "{}:{}:2".format(*bounds), "::-1"]
    )


def add_expectations(name, array):
    """Add the summaries of `array` and of slices, and some elements."""
    for subscripts in [":", *(",".join(map(generate_subscript, array.shape)) for _ in range(4))]:
        part = np.asarray(eval(f"array[{subscripts}]"))
        lines = [f"type: {part.dtype}", f"shape: {list(part.shape)}", f"count: {part.size}"]
        if (numbers := part[~np.isnan(part)]).size > 0 and part.dtype.kind != "c":
            lines += [f"min: {format_number(numbers.min())}", f"max: {format_number(numbers.max())}"]
        lines += [f"nan_count: {np.isnan(part).sum()}", f"infinity_count: {np.isinf(part).sum()}"]
        expected[f"summaries/{name}[{subscripts}]"] = lines
    index = tuple(generator.randrange(length) for length in array.shape)
    expected[f"values/{name}[{','.join(map(str, index))}]"] = [format_number(array[index])]
    expected[f"values/{name}.shape"] = [str(list(array.shape))]


arrays = []
for type_name in ["bool", "int8", "uint16", "int32", "int64", "float16", "float32", "float64", "complex128"]:
    for shape in ([70001], [3, 300, 70], [2, 1, 3, 2, 2, 3]):
        array = (np.random.default_rng(len(arrays)).integers(0, 4000, shape) / 32).astype(type_name)
        if array.dtype.kind in "fc":
            array.flat[generator.sample(range(array.size), 3)] = [np.nan, np.nan, np.inf]
        arrays.append(generator.choice([array, array.T, array[1:]]))
        add_expectations(f"arrays[{len(arrays) - 1}]", arrays[-1])
field = np.zeros((300, 200), order="F")
field[250, 17] = np.nan
state = {"field": field, "loss": np.float32(0.1), "names": np.array(["a"])}
expected["summaries/field"] = ["first_nan: [250,17]"]
expected["values/field[249:251,17:18]"] = ["[249,17]: 0.0", "[250,17]: nan"]
expected["values/state"] = [
    '["field"]: <numpy.ndarray, float64, shape [300, 200]>',
    '["loss"]: 0.1',
    '["names"]: <numpy.ndarray, <unavailable>, shape [1]>',
]

if importlib.util.find_spec("torch"):
    import torch

    tensors = [torch.from_numpy(array) for array in arrays]
    for index, tensor in enumerate(tensors):
        add_expectations(f"tensors[{index}]", tensor.numpy())
    model = torch.nn.Sequential(torch.nn.Linear(3, 2), torch.nn.Linear(2, 1))
    model[0](torch.tensor([1.0, float("nan"), 2.0])).sum().backward()
    brain = torch.tensor([1.5, -3.0], dtype=torch.bfloat16)
    conjugate = torch.tensor([1 + 2j]).conj()
    negative = conjugate.imag
    with torch.inference_mode():
        inferred = torch.ones(1)
    for name, value in {"conjugate": "<unavailable>", "negative": "<unavailable>", "inferred": "1.0"}.items():
        expected[f"values/{name}[0]"] = [value]
    remote = torch.empty(4, 5, device="meta")
    expected["summaries/model.0.weight.grad"] = [
        "shape: [2, 3]",
        "max: 2.0",
        "nan_count: 2",
        "first_nan: [0,1]",
    ]
    expected["values/model.1.weight.grad"] = ["None"]
    expected["values/brain"] = ["[0]: 1.5", "[1]: -3.0"]
    expected["summaries/remote"] = ["type: float32", "shape: [4, 5]", "device: meta", "min: <unavailable>"]
    expected["values/remote[0,0]"] = ["<unavailable>"]

with open(sys.argv[1], "w") as file:
    json.dump(expected, file)
print(flush=True)
sys.stdin.read()
