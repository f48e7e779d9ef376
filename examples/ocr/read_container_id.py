"""A worker that reads container numbers from photographs with a neural network, in batches.

Parameters:
    chunks: The SHA-256 digests of the image file's consecutive parts.
    crop: Optional {"x", "y", "width", "height"} of the number, in pixels.
"""

import io
import os
import string
from pathlib import Path

import numpy
import onnxruntime  # type: ignore[import-untyped]
from iso6346 import validate_number
from numpy.typing import NDArray
from PIL import Image, ImageOps

from nearfield import worker

# The lettering is brighter than this gray level, and the paint is darker.
LETTERING_THRESHOLD = 165
MARGIN_PIXELS = 12
# A fixed size, since padding to the widest line would make a result depend on its batch.
LINE_SIZE = (320, 48)
# The position in the number decides between characters that look alike.
DIGITS_TO_LETTERS = str.maketrans("01258", "OIZSB")
LETTERS_TO_DIGITS = str.maketrans("OIZSB", "01258")


def load_model() -> onnxruntime.InferenceSession:
    options = onnxruntime.SessionOptions()
    # The node sets this variable to the worker's share of the cores. ONNX Runtime does not read it.
    options.intra_op_num_threads = int(os.environ.get("OMP_NUM_THREADS", "0"))
    available_providers = onnxruntime.get_available_providers()
    providers = ["CUDAExecutionProvider"] if "CUDAExecutionProvider" in available_providers else []
    model_path = Path(__file__).with_name("model.onnx")
    return onnxruntime.InferenceSession(model_path, options, [*providers, "CPUExecutionProvider"])


# The model loads once per worker process.
MODEL = load_model()
# The model's classes are a blank, its characters and a space. A number needs few of them.
CHARACTERS = ["", *MODEL.get_modelmeta().custom_metadata_map["character"].splitlines(), " "]
ALPHABET = ["", " ", *string.digits, *string.ascii_uppercase]
ALPHABET_CLASSES = [CHARACTERS.index(character) for character in ALPHABET]


def extract_line(request: worker.Request) -> NDArray[numpy.float32]:
    """Returns the lettering as the model's input: three channels of values from -1 to 1."""
    content = b"".join(request.blobs[digest] for digest in request.params["chunks"])
    photograph = Image.open(io.BytesIO(content), formats=["JPEG", "PNG"]).convert("L")
    if crop := request.params.get("crop"):
        left, top = crop["x"], crop["y"]
        photograph = photograph.crop((left, top, left + crop["width"], top + crop["height"]))
    mask = photograph.point(lambda level: 255 * (level > LETTERING_THRESHOLD))
    bounds = mask.getbbox()
    if bounds is None:
        raise ValueError("the photograph shows no lettering")
    line = ImageOps.invert(ImageOps.expand(mask.crop(bounds), MARGIN_PIXELS)).resize(LINE_SIZE)
    return numpy.stack([numpy.asarray(line, numpy.float32) / 127.5 - 1] * 3)


def decode_number(probabilities: NDArray[numpy.float32]) -> dict[str, object] | ValueError:
    """Takes each column's class probabilities. Adjacent equal classes are one character."""
    probabilities = probabilities[:, ALPHABET_CLASSES]
    classes = probabilities.argmax(axis=1)
    is_first = numpy.diff(classes, prepend=-1) != 0
    text = "".join(ALPHABET[index] for index in classes[is_first]).replace(" ", "")
    number = text[:4].translate(DIGITS_TO_LETTERS) + text[4:].translate(LETTERS_TO_DIGITS)
    try:
        validate_number(number)
    except ValueError as error:
        return error
    return {"container_id": number, "confidence": round(float(probabilities.max(axis=1).mean()), 2)}


@worker.batch_function
def read_container_ids(requests: list[worker.Request]) -> list[dict[str, object] | ValueError]:
    # If a photograph is unreadable, the decorator calls this again with each request alone.
    lines = numpy.stack([extract_line(request) for request in requests])
    (probabilities,) = MODEL.run(None, {MODEL.get_inputs()[0].name: lines})
    return [decode_number(line_probabilities) for line_probabilities in probabilities]


if __name__ == "__main__":
    read_container_ids.serve()
