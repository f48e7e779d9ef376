"""A function that returns the length and the last bytes of the blob in ``image``."""

from nearfield import worker


@worker.function
def inspect_blob(request: worker.Request) -> dict[str, object]:
    image = request.blobs[request.params["image"]]
    return {"length": len(image), "tail": image[-8:].hex()}


if __name__ == "__main__":
    inspect_blob.serve()
