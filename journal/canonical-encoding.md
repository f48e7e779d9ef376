# Canonical encoding

## Problem

Equal parameters must give equal bytes, and different parameters must never do so. An edge router
does this for every request, within a budget of about 1 µs for all of its work.

## Parser

| Option | Outcome |
|---|---|
| serde_json with a strict visitor | Not built. A visitor receives a float, not the digits, so it cannot tell `9007199254740993.0` from `9007199254740992`, nor apply the 17-digit rule. `arbitrary_precision` exposes the digits, but a Cargo feature would change serde_json for the whole workspace. |
| Parse into a tree, then encode | Not built. It allocates for each of a manifest's 210,000 items. |
| Own parser that writes CBOR as it reads | Chosen. A map is reordered when it closes, and only if its keys arrived unsorted. 1.3 µs for an OCR request, 14 ms for a 1.9 MB manifest. |

Reordering on close copies a value once per enclosing unsorted map, so 64 times at worst. The depth
and size limits bound that.

Two rules needed a decision:

- `1e30` is a float, while `18446744073709551616` is refused. The syntax decides: a literal without a
  fraction or an exponent states an integer, and rounding it would merge neighbouring serial numbers.
- Trailing zeros are not significant digits. `0.1000000000000000000000000` has the exact value of
  `0.1`, so refusing it would make the spelling matter.

The 16 MiB limit applies to the canonical form too. `0.1,` grows from 4 bytes to 9.

## Check for canonical input

The clients send canonical CBOR, so the edge first runs a separate validator that allocates nothing.
The aim was 100 ns per 300 bytes. Alternating runs on a busy host, 326 bytes, median of each run:

| Version | Runs (ns) |
|---|---|
| `is_ascii` on each string (kept) | 95, 143, 137, 129, 136, 132, 127, 129 |
| One masked 16-byte load for short strings | 135, 124, 137, 134, 129, 137, 124, 120 |

The guess was that bytewise tests of short keys dominated. An early run of the second version showed
60 ns, but that was the host's twofold noise, so the simpler code stayed. About 120 ns per 300 bytes
misses the aim; it is less than half of the SHA-256 that the edge also computes.

A second implementation of the rules can disagree with the first, and a validator that accepted a
loose encoding would split merges. A property test and a fuzz target therefore force the same bytes
through the converter, by wrapping them in an indefinite-length map, and compare the verdicts.
ciborium is the independent reference encoder. The only failure so far was in the test: ciborium
serializes an `f64` as `f32` when that is lossless, and serde_json then prints too few digits.

## Decimals that share a float

The first rule rounded every decimal of up to 17 digits to its nearest float, on the belief that 17
digits identify a float. They do, but the converse fails: from 16 digits on, several decimals have the
same nearest float. `90071992547409.93` and `90071992547409.94` merged, and the function received the second.

| Option | Outcome |
|---|---|
| Refuse what the float does not reproduce | Safe, but a timestamp such as `1700000000.1234568` from a decimal type would fail. |
| Keep every non-integer as a decimal | A CBOR float and its JSON spelling would no longer merge, and every stored identity with a float would change. |
| A float where it reproduces the digits, otherwise a CBOR decimal fraction | Chosen. Only identities that were wrong change. 19 digits fit one CBOR integer. |

A float midway between two decimals, such as 562949953421312.25, has two shortest spellings. The
check takes its shortest spelling from serde_json, which also prints the function's input, so that `.2`
is the float and `.3` stays a decimal. The test sweeps that range.

`2.0**60` had one identity from `json.dumps` and another from the Python client. JSON's
`1.152921504606847e+18` is exactly the integer 1152921504606847000, and must stay so, or neighbouring serial
numbers would merge. So the Python client now spells such floats as JSON encoders do.
