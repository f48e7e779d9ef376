"""Deterministic CBOR (RFC 8949, section 4.2.1), implemented independently of the product."""

import hashlib
import struct


def encode_head(major_type: int, argument: int) -> bytes:
    if argument < 24:
        return bytes([major_type << 5 | argument])
    for additional, size in ((24, 1), (25, 2), (26, 4), (27, 8)):
        if argument < 1 << 8 * size:
            return bytes([major_type << 5 | additional]) + argument.to_bytes(size, "big")
    raise ValueError(f"argument {argument} exceeds 64 bits")


def encode_float(value: float) -> bytes:
    for head, layout in ((b"\xf9", ">e"), (b"\xfa", ">f")):
        try:
            packed = struct.pack(layout, value)
        except OverflowError:
            continue
        if struct.unpack(layout, packed)[0] == value:
            return head + packed
    return b"\xfb" + struct.pack(">d", value)


def encode_value(value: object) -> bytes:
    match value:
        case None:
            return b"\xf6"
        case bool():
            return b"\xf5" if value else b"\xf4"
        case int():
            return encode_head(0, value) if value >= 0 else encode_head(1, -1 - value)
        case float():
            return encode_float(value)
        case str():
            encoded = value.encode()
            return encode_head(3, len(encoded)) + encoded
        case list():
            return encode_head(4, len(value)) + b"".join(map(encode_value, value))
        case dict():
            entries = sorted(encode_value(key) + encode_value(item) for key, item in value.items())
            return encode_head(5, len(entries)) + b"".join(entries)
    raise TypeError(f"value of type {type(value).__name__} is not JSON")


def compute_digest(params: object) -> str:
    return hashlib.sha256(encode_value(params)).hexdigest()
