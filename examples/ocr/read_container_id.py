"""A parent function that runs the whole pipeline, so that a device needs one call.

Parameters:
    chunks: The SHA-256 digests of the image file's consecutive parts.
    crop: Optional {"x", "y", "width", "height"} of the number, in pixels.
"""

from pipeline import read_number

from nearfield import Client, worker

CLIENT = Client.from_environment()


@worker.function
def read_container_id(request: worker.Request) -> dict[str, object]:
    # The digests are enough, because the node supplies a parent's blobs to its children.
    return read_number(CLIENT, request.params["chunks"], request.params.get("crop"))


if __name__ == "__main__":
    read_container_id.serve()
