# A raw `+` in `params` gets the result for a space

**Found by** an independent tester (a model). The manual asked for percent-encoded JSON. JavaScript's `encodeURI` leaves `+` as it is, so a call
with `"A+B"` got the cached result for `"A B"`.

**Cause.** The query is decoded as a form, in which `+` is a space. curl's `--url-query` and `URLSearchParams` need that.

**Fix.** A value with both a raw `+` and a raw `:` is refused, and the error says how to write it. Form encoders escape `:`, and every JSON object with
a member has one, so no `params` is ambiguous any more.

Decoding such a `+` as a plus sign was rejected: an encoder that writes `+` for a space and leaves `:` would get the opposite wrong result.

**Cost.** Such an encoder is now refused if a value has a space, and must write `%20`.

**Test.** `invalid_requests_are_refused_before_the_body_is_sent`.
