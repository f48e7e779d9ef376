"""A batch worker that decodes JPEG images on the GPU, and classifies them with ResNet-50.

The weights are random, which does not change the time of a batch.
"""

from typing import Any

import torch
import torchvision

from nearfield import worker

MAX_BATCH_SIZE = 32

torch.manual_seed(0)
MODEL = torchvision.models.resnet50().eval().to("cuda", torch.bfloat16)


def classify_images(images: list[bytes]) -> list[dict[str, Any]]:
    """Each result has the sum of its image's pixels, by which a caller can check it."""
    encoded = [torch.frombuffer(bytearray(image), dtype=torch.uint8) for image in images]
    with torch.inference_mode():
        pixels = torch.stack(torchvision.io.decode_jpeg(encoded, device="cuda"))
        inputs = torch.nn.functional.interpolate(pixels.to(torch.bfloat16) / 255, (224, 224))
        labels = MODEL(inputs).argmax(1).tolist()
        pixel_sums = pixels.sum((1, 2, 3)).tolist()
    return [
        {"label": label, "pixel_sum": pixel_sum}
        for label, pixel_sum in zip(labels, pixel_sums, strict=True)
    ]


def create_image(width: int, height: int) -> bytes:
    pixels = torch.randint(0, 256, (1, 3, height // 4, width // 4), dtype=torch.float32)
    pixels = torch.nn.functional.interpolate(pixels, (height, width), mode="bilinear")
    return bytes(torchvision.io.encode_jpeg(pixels[0].to(torch.uint8)).numpy())


def warm_up_model() -> None:
    image = create_image(224, 224)
    for batch_size in range(1, MAX_BATCH_SIZE + 1):
        classify_images([image] * batch_size)


@worker.batch_function
def classify(requests: list[worker.Request]) -> list[dict[str, Any]]:
    return classify_images([request.blobs[request.params["image"]] for request in requests])


if __name__ == "__main__":
    warm_up_model()
    classify.serve()
