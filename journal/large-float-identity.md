# The float 2^60 has two identities

**Found by** the developers (models), by reading. A CBOR float 2^60 and the same float from a JSON encoder are different requests, so the
work runs twice.

**Cause.** JSON encoders print the shortest digits that restore the float, and JavaScript's prints them as the integer literal
1152921504606847000. The float's exact value, which CBOR carries, is 1152921504606846976.

**No fix is possible.** The node cannot tell that literal from a device's exact integer 1152921504606847000, so the two must have one
identity. The CBOR float must have the identity of the integer that it equals, as `1.0` has that of `1`. Merging the two floats would
therefore merge two different integers, and give a device a result for another identifier. Separating the CBOR float from its integer
instead only moves the split, and hands the function a value that the device did not send.

Each of the two runs answers exactly the number that was on the wire. docs/parameters.md tells devices to send large identifiers as
integers or text. `test_value_has_the_identity_of_its_json` pins the Python client to the JSON side.
