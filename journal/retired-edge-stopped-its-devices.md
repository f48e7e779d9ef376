# Retiring an edge router stopped the devices that list it first

**Found by** an independent tester (a model), in [the refusal of unknown addresses](requests-left-their-site.md) before its release.

**Symptom.** After such a device's restart, 10 of 10 calls of a site-scoped function got `unavailable`, at working edge routers of its own site.

**Cause.** A router forgot an address when its cluster file lost it, and so could not tell the device's site.

**Fix.** It keeps the address with those that edge routers have stated. Zone routers pass these on to each router that connects, so they survive
restarts in turn. Counting an unknown address as local again would let inputs leave their site.

**Cost.** The addresses are only in memory, so a restart of all zone routers at once loses them. The steps for retiring a router now include the devices' lists.

**Test.** `routers_remember_the_site_of_a_retired_edge_router`.
