"""Random encodings of one parameter map, which must all have the same identity."""

import json
from random import Random

from audit.canonical import encode_head, encode_value


def spell_json(value: object, random: Random) -> str:
    separator = random.choice([",", ", ", "\n,\t"])
    if isinstance(value, dict):
        entries = [f"{json.dumps(key)}:{spell_json(item, random)}" for key, item in value.items()]
        random.shuffle(entries)
        return "{" + separator.join(entries) + "}"
    if isinstance(value, list):
        return "[" + separator.join(spell_json(item, random) for item in value) + "]"
    if type(value) is int and 0 < abs(value) < 2**32:
        return str(value) + random.choice(["", ".0", "e0", "0E-1"])
    return json.dumps(value, ensure_ascii=random.random() < 0.5)


def spell_cbor(params: dict[str, object], random: Random) -> bytes:
    entries = [encode_value(key) + encode_value(value) for key, value in params.items()]
    random.shuffle(entries)
    return encode_head(5, len(entries)) + b"".join(entries)


def spell_params(params: dict[str, object], random: Random) -> bytes:
    if random.random() < 0.2:
        return spell_cbor(params, random)
    return spell_json(params, random).encode()
