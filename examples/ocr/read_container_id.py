"""A worker that reads a container number from a photograph with Tesseract.

Parameters:
    chunks: The SHA-256 digests of the image file's consecutive parts.
    crop: Optional {"x", "y", "width", "height"} of the number, in pixels.
"""

import io
import os

from iso6346 import validate_number
from PIL import Image, ImageOps
from tesserocr import PSM, PyTessBaseAPI  # type: ignore[import-untyped]

from nearfield import worker

MODEL_DIRECTORY = os.environ.get("TESSDATA_PREFIX", "/usr/share/tesseract-ocr/5/tessdata")
# The lettering is brighter than this gray level, and the paint is darker.
LETTERING_THRESHOLD = 165
MARGIN_PIXELS = 20
# The position in the number decides between characters that look alike.
DIGITS_TO_LETTERS = str.maketrans("01258", "OIZSB")
LETTERS_TO_DIGITS = str.maketrans("OIZSB", "01258")

# The model loads once per worker process.
ENGINE = PyTessBaseAPI(path=MODEL_DIRECTORY, psm=PSM.SINGLE_LINE)


def extract_lettering(photograph: Image.Image) -> Image.Image:
    """Returns the lettering as black on white, which is what Tesseract was trained on."""
    mask = photograph.convert("L").point(lambda level: 255 * (level > LETTERING_THRESHOLD))
    bounds = mask.getbbox()
    if bounds is None:
        raise ValueError("the photograph shows no lettering")
    return ImageOps.invert(ImageOps.expand(mask.crop(bounds), MARGIN_PIXELS))


@worker.function
def read_container_id(request: worker.Request) -> dict[str, object]:
    content = b"".join(request.blobs[digest] for digest in request.params["chunks"])
    photograph: Image.Image = Image.open(io.BytesIO(content), formats=["JPEG", "PNG"])
    if crop := request.params.get("crop"):
        left, top = crop["x"], crop["y"]
        photograph = photograph.crop((left, top, left + crop["width"], top + crop["height"]))
    ENGINE.SetImage(extract_lettering(photograph))
    text = "".join(filter(str.isalnum, ENGINE.GetUTF8Text())).upper()
    number = text[:4].translate(DIGITS_TO_LETTERS) + text[4:].translate(LETTERS_TO_DIGITS)
    validate_number(number)
    return {"container_id": number, "confidence": ENGINE.MeanTextConf() / 100}


if __name__ == "__main__":
    read_container_id.serve()
