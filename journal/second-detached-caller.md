# One device cancelled another's detached call

An independent tester (a model) had two devices make the same detached call, and restarted their edge router. The first device
could then cancel it without `--cancel-running`, 6 times of 6. A job remembered only its first detached caller, and the second
was forgotten with the router's face.

A job now also remembers that a detached call was shared, as a submission does. The test is
`second_detached_caller_forbids_a_cancellation_after_its_face_has_closed`. A router does not say which of its merged callers
asked for `detach`, so a detached call stays shared after an ordinary caller at the same router has left.
