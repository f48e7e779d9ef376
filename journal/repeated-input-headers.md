# Repeated `Nearfield-Input` headers got status 431

An independent tester (a model) sent 120 references, each in its own header line, and got 431 without a body. A request
may have 256 references, and the manual allows that form.

**Cause.** The HTTP servers kept hyper's default of 100 header lines.

**Fix.** Routers and the gateway for nested calls now share one setting of 356 lines. No alternative was tried.

**Cost.** hyper then allocates its header table on the heap. Its documentation puts that at about 5%; it was not measured here.

**Test.** `each_reference_may_have_its_own_header_line` in `crates/nearfield/tests/http/calls.rs`.
