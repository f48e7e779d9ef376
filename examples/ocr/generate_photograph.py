"""Writes a synthetic photograph of a container's side: corrugated, tilted, blurred and noisy."""

import argparse
import math
import random
from pathlib import Path

from PIL import Image, ImageDraw, ImageFilter, ImageFont

WIDTH, HEIGHT = 1280, 720
PAINT_COLORS = [(140, 45, 35), (30, 70, 130), (35, 95, 65), (95, 95, 100)]
RIB_WIDTH = 90


def render_photograph(number: str) -> Image.Image:
    """Returns the same image for the same `number`, which need not be valid."""
    generator = random.Random(number)
    paint_color = generator.choice(PAINT_COLORS)
    image = Image.new("RGB", (WIDTH, HEIGHT))
    canvas = ImageDraw.Draw(image)
    for x in range(WIDTH):
        brightness = 0.85 + 0.2 * math.sin(2 * math.pi * x / RIB_WIDTH)
        color = tuple(round(channel * brightness) for channel in paint_color)
        canvas.line([(x, 0), (x, HEIGHT)], fill=color)
    text = f"{number[:4]}  {number[4:10]}  {number[10:]}"
    canvas.text((540, 110), text, fill=(240, 240, 232), font=ImageFont.load_default(size=72))
    image = image.rotate(generator.uniform(-1.5, 1.5), Image.Resampling.BICUBIC)
    image = image.filter(ImageFilter.GaussianBlur(1))
    noise = Image.frombytes("RGB", image.size, generator.randbytes(3 * WIDTH * HEIGHT))
    return Image.blend(image, noise, 0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("number", help="the container number to paint, such as CSQU3054383")
    parser.add_argument("output_path", type=Path, help="the JPEG file to write")
    arguments = parser.parse_args()
    render_photograph(arguments.number).save(arguments.output_path, "JPEG", quality=85)


if __name__ == "__main__":
    main()
