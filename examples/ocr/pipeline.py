"""Reads a container number by calling the three stages, as a device or inside a function."""

import argparse
import json
from collections.abc import Mapping, Sequence
from pathlib import Path

from iso6346 import validate_number

import nearfield

# The position in the number decides between characters that look alike.
DIGITS_TO_LETTERS = str.maketrans("01258", "OIZSB")
LETTERS_TO_DIGITS = str.maketrans("OIZSB", "01258")


def is_centered_in(box: Sequence[int], crop: Mapping[str, int]) -> bool:
    x, y = (box[0] + box[2]) / 2, (box[1] + box[3]) / 2
    return 0 <= x - crop["x"] < crop["width"] and 0 <= y - crop["y"] < crop["height"]


def read_number(
    client: nearfield.Client,
    chunks: Sequence[nearfield.Blob | str],
    crop: Mapping[str, int] | None = None,
) -> dict[str, object]:
    """Reads the widest line of text in the photograph `chunks`, or in its part `crop`.

    No stage gets `crop`, so all crops that select the same line share all three runs.
    """
    boxes = client.call("/example/ocr/detect", {"chunks": chunks}).parse_json()
    boxes = [box for box in boxes if crop is None or is_centered_in(box, crop)]
    if not boxes:
        raise ValueError("the photograph shows no lettering")
    box = max(boxes, key=lambda box: box[2] - box[0])
    # This returns a reference, and the pixels stay in the cluster.
    line = client.call("/example/ocr/crop", {"chunks": chunks, "box": box}, content=False)
    reading = client.call("/example/ocr/recognize", {"line": line}).parse_json()
    text = reading["text"]
    number = text[:4].translate(DIGITS_TO_LETTERS) + text[4:].translate(LETTERS_TO_DIGITS)
    validate_number(number)
    return {"container_id": number, "confidence": reading["confidence"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photograph_path", type=Path, help="a JPEG or PNG file")
    parser.add_argument("--data-dir", default="nearfield-data", help="as for `nearfield up`")
    arguments = parser.parse_args()
    photograph = nearfield.Blob(arguments.photograph_path.read_bytes())
    with nearfield.Client.from_data_directory(arguments.data_dir) as client:
        print(json.dumps(read_number(client, [photograph])))


if __name__ == "__main__":
    main()
