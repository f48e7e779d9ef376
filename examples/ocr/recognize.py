"""Stage 3: returns the letters and digits in the blob `line`, a result of stage 2, in batches."""

import string

import numpy
from images import LINE_SIZE
from inference import load_model, run_model
from numpy.typing import NDArray
from PIL import Image

from nearfield import worker

MODEL = load_model("recognizer.onnx")
# The model's classes are a blank, its characters and a space. A number needs few of them.
CHARACTERS = ["", *MODEL.get_modelmeta().custom_metadata_map["character"].splitlines(), " "]
ALPHABET = ["", " ", *string.digits, *string.ascii_uppercase]
ALPHABET_CLASSES = [CHARACTERS.index(character) for character in ALPHABET]


def decode_text(probabilities: NDArray[numpy.float32]) -> dict[str, object]:
    """Takes each column's class probabilities. Adjacent equal classes are one character."""
    probabilities = probabilities[:, ALPHABET_CLASSES]
    classes = probabilities.argmax(axis=1)
    is_first = numpy.diff(classes, prepend=-1) != 0
    text = "".join(ALPHABET[index] for index in classes[is_first]).replace(" ", "")
    return {"text": text, "confidence": round(float(probabilities.max(axis=1).mean()), 2)}


@worker.batch_function
def recognize_lines(requests: list[worker.Request]) -> list[dict[str, object]]:
    # If a line is invalid, the decorator calls this again with each request alone.
    contents = (request.blobs[request.params["line"]] for request in requests)
    lines = (Image.frombytes("RGB", LINE_SIZE, content) for content in contents)
    return [decode_text(probabilities) for probabilities in run_model(MODEL, lines)]


if __name__ == "__main__":
    recognize_lines.serve()
