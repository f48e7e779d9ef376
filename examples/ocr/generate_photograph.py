"""Writes a synthetic photograph of containers' sides: corrugated, tilted, blurred and noisy."""

import argparse
import math
import random
from pathlib import Path

from PIL import Image, ImageDraw, ImageFilter, ImageFont

WIDTH, HEIGHT = 1280, 720
PAINT_COLORS = [(140, 45, 35), (30, 70, 130), (35, 95, 65), (95, 95, 100)]
RIB_WIDTH = 90
COLUMN_COUNT, ROW_COUNT = 2, 4


def get_crop(index: int) -> dict[str, int]:
    """Returns the part of a photograph that has its number `index`, from 0 to 7."""
    width, height = WIDTH // COLUMN_COUNT, HEIGHT // ROW_COUNT
    row, column = divmod(index, COLUMN_COUNT)
    return {"x": column * width, "y": row * height, "width": width, "height": height}


def render_photograph(*numbers: str) -> Image.Image:
    """Returns the same image for the same `numbers`, which need not be valid."""
    generator = random.Random(" ".join(numbers))
    paint_color = generator.choice(PAINT_COLORS)
    image = Image.new("RGB", (WIDTH, HEIGHT))
    canvas = ImageDraw.Draw(image)
    for x in range(WIDTH):
        brightness = 0.85 + 0.2 * math.sin(2 * math.pi * x / RIB_WIDTH)
        color = tuple(round(channel * brightness) for channel in paint_color)
        canvas.line([(x, 0), (x, HEIGHT)], fill=color)
    font = ImageFont.load_default(size=56)
    for index, number in enumerate(numbers):
        text, crop = f"{number[:4]} {number[4:10]} {number[10:]}", get_crop(index)
        canvas.text((crop["x"] + 100, crop["y"] + 55), text, fill=(240, 240, 232), font=font)
    image = image.rotate(generator.uniform(-1.5, 1.5), Image.Resampling.BICUBIC)
    image = image.filter(ImageFilter.GaussianBlur(1))
    noise = Image.frombytes("RGB", image.size, generator.randbytes(3 * WIDTH * HEIGHT))
    return Image.blend(image, noise, 0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("numbers", nargs="+", help="up to 8 container numbers, such as CSQU3054383")
    parser.add_argument("output_path", type=Path, help="the JPEG file to write")
    arguments = parser.parse_args()
    render_photograph(*arguments.numbers).save(arguments.output_path, "JPEG", quality=85)


if __name__ == "__main__":
    main()
