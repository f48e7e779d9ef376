"""Near-identical requests differ, and spellings of one request do not."""

import json
import unittest
from random import Random

from audit.canonical import compute_digest, encode_value
from audit.spelling import spell_json
from audit.workload import NEAR_IDENTICAL_VALUES, build_request

REQUESTS = [build_request(f"read/name/{index}") for index in range(len(NEAR_IDENTICAL_VALUES))]


class WorkloadTests(unittest.TestCase):
    def test_encoding_sorts_keys_and_shortens_numbers(self) -> None:
        assert encode_value({"b": [1.5, -1000], "a": 1}).hex() == "a2616101616282f93e003903e7"

    def test_near_identical_requests_have_distinct_digests(self) -> None:
        assert len({compute_digest(request.params) for request in REQUESTS}) == len(REQUESTS)

    def test_spellings_differ_and_decode_to_the_parameters(self) -> None:
        for request in REQUESTS:
            spellings = {spell_json(request.params, Random(seed)) for seed in range(10)}
            assert len(spellings) > 1
            assert all(json.loads(spelling) == request.params for spelling in spellings)
