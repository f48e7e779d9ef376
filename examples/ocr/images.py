"""The images that the stages exchange."""

import io

from PIL import Image

from nearfield import worker

# A fixed size, since padding to the widest line would make a result depend on its batch.
LINE_SIZE = (320, 48)


def decode_photograph(request: worker.Request) -> Image.Image:
    """The parameter `chunks` has the SHA-256 digests of the image file's consecutive parts."""
    content = b"".join(request.blobs[digest] for digest in request.params["chunks"])
    return Image.open(io.BytesIO(content), formats=["JPEG", "PNG"]).convert("RGB")
