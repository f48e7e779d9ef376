# A renewal exited 0 with certificates that were not valid yet

**Found by** an independent tester (a model). After one renewal with a clock that was a year ahead, every later one gave certificates
that nodes refused.

**Cause.** A certificate never precedes its predecessor or its node's revocation, so that a later revocation covers both.

**Fix.** That order stays, since the command cannot know which clock was wrong. It now fails if the certificate would not be valid by its
own clock, and names the ways out.

**Test.** `renewal_refuses_to_date_a_certificate_beyond_its_backdating`.
