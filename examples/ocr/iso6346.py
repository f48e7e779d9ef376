"""Container numbers as ISO 6346 defines them."""

import re
import string

# Letters count up from 10 and skip the multiples of 11.
_CHARACTER_VALUES = dict(
    zip(
        string.digits + string.ascii_uppercase,
        (value for value in range(39) if value not in (11, 22, 33)),
        strict=True,
    )
)
# An owner code, an equipment category, a serial number and a check digit.
_NUMBER_PATTERN = re.compile(r"[A-Z]{3}[UJZ][0-9]{7}")


def compute_check_digit(number: str) -> int:
    """Returns the check digit for the first ten characters of `number`."""
    values = (_CHARACTER_VALUES[character] for character in number[:10])
    return sum(value << index for index, value in enumerate(values)) % 11 % 10


def validate_number(number: str) -> None:
    """Raises ValueError unless `number` has the right form and check digit."""
    if not _NUMBER_PATTERN.fullmatch(number):
        raise ValueError(f"{number!r} is not a container number")
    expected_digit = compute_check_digit(number)
    if int(number[-1]) != expected_digit:
        raise ValueError(f"{number} has check digit {number[-1]}, expected {expected_digit}")
