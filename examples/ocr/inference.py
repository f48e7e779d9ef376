"""Runs the PP-OCR networks with ONNX Runtime."""

import os
from collections.abc import Iterable
from pathlib import Path

import numpy
import onnxruntime  # type: ignore[import-untyped]
from numpy.typing import NDArray
from PIL import Image


def load_model(file_name: str) -> onnxruntime.InferenceSession:
    options = onnxruntime.SessionOptions()
    # The node sets this variable to the worker's share of the cores. ONNX Runtime does not read it.
    options.intra_op_num_threads = int(os.environ.get("OMP_NUM_THREADS", "0"))
    available_providers = onnxruntime.get_available_providers()
    providers = ["CUDAExecutionProvider"] if "CUDAExecutionProvider" in available_providers else []
    model_path = Path(__file__).with_name(file_name)
    return onnxruntime.InferenceSession(model_path, options, [*providers, "CPUExecutionProvider"])


def run_model(
    model: onnxruntime.InferenceSession, images: Iterable[Image.Image]
) -> NDArray[numpy.float32]:
    """Returns one output for each of the RGB `images`, which must have the same size."""
    pixels = numpy.stack([numpy.asarray(image, numpy.float32) for image in images])
    # Both networks take a blue, a green and a red plane of values from -1 to 1.
    planes = pixels.transpose(0, 3, 1, 2)[:, ::-1] / 127.5 - 1
    return numpy.asarray(model.run(None, {model.get_inputs()[0].name: planes})[0])
