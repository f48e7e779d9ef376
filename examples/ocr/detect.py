"""Stage 1: returns [left, top, right, bottom] of each line of text in the photograph `chunks`."""

import numpy
from images import decode_photograph
from inference import load_model, run_model
from numpy.typing import NDArray

from nearfield import worker

# A pixel belongs to text if the network gives it a greater probability.
TEXT_THRESHOLD = 0.3
# The network needs multiples of 32.
INPUT_SIZE = (960, 544)
# Words that are further apart, in pixels of the network's input, belong to different lines.
MAX_WORD_GAP = 60
# The network marks only the core of a line, so a box grows by this share of its height.
MARGIN_SHARE = 0.7

# The model loads once per worker process.
MODEL = load_model("detector.onnx")


def find_spans(is_text: NDArray[numpy.bool_], max_gap: int) -> list[tuple[int, int]]:
    """Returns the start and end of each group of true values that are at most `max_gap` apart."""
    indices = numpy.flatnonzero(is_text)
    groups = numpy.split(indices, numpy.flatnonzero(numpy.diff(indices) > max_gap) + 1)
    return [(int(group[0]), int(group[-1]) + 1) for group in groups if group.size]


@worker.function
def detect_lines(request: worker.Request) -> list[NDArray[numpy.int_]]:
    photograph = decode_photograph(request)
    mask = run_model(MODEL, [photograph.resize(INPUT_SIZE)])[0, 0] > TEXT_THRESHOLD
    scale = numpy.tile(numpy.divide(photograph.size, INPUT_SIZE), 2)
    boxes = []
    for left, right in find_spans(mask.max(axis=0), MAX_WORD_GAP):
        for top, bottom in find_spans(mask[:, left:right].max(axis=1), 1):
            margin = MARGIN_SHARE * (bottom - top)
            box = numpy.array([left - margin, top - margin, right + margin, bottom + margin])
            boxes.append((box * scale).round().astype(int))
    return boxes


if __name__ == "__main__":
    detect_lines.serve()
