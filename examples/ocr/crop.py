"""Stage 2: returns the RGB pixels of the `box` in the photograph `chunks`, scaled to LINE_SIZE."""

from images import LINE_SIZE, decode_photograph

from nearfield import worker


@worker.function
def crop_line(request: worker.Request) -> bytes:
    return decode_photograph(request).crop(request.params["box"]).resize(LINE_SIZE).tobytes()


if __name__ == "__main__":
    crop_line.serve()
