"""The function of `image-worker` in Python. With `--copy` it reads `request.blobs`, not views."""

import secrets
import sys
from collections.abc import Iterable

import xxhash

from nearfield import worker


def compute_checksum(blobs: Iterable[bytes | memoryview]) -> int:
    checksum: int = 0
    for blob in blobs:
        checksum = (checksum << 7 | checksum >> 57) % 2**64 ^ xxhash.xxh3_64_intdigest(blob)
    return checksum


@worker.function
def read_image(request: worker.Request) -> dict[str, object]:
    read_blob = request.blobs.__getitem__ if "--copy" in sys.argv else request.get_blob_view
    return {
        "image_id": request.params["image_id"],
        "checksum": compute_checksum(read_blob(digest) for digest in request.params["chunks"]),
        "execution_id": secrets.randbits(64),
    }


if __name__ == "__main__":
    read_image.serve()
