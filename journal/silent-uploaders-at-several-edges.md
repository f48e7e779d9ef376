# Silent devices at three edge routers failed a healthy device's upload

**Found by** a developer (a model), after the [fix within one edge router](several-silent-uploaders.md). On real processes a healthy
device behind four silent ones got `progress-timeout` in 6 of 6 trials.

**Cause.** Only an edge router sees a device's probes. The executor and zone routers asked edge routers in order, and each cost a
stall of 1 s.

**Fix.** An edge router whose candidates have all been silent for 1.5 s answers `Interrupted`, once for each blob. The executor then
tries its next source, and a zone router now ranks an interrupted link like a stalled one. A common outage thus costs at most two stalls.

**Tests.** `upload_skips_three_edge_routers_whose_devices_are_silent`, formerly an expected failure. Its healthy device now probes
each second, as real ones do, and not only once. `only_device_is_asked_without_delay_although_it_has_been_silent` covers a wrong guess.

**Cost.** A wrong guess costs one round trip between nodes, or asks another device. No format changes. Devices that fall silent one after
another, each as its turn comes, still cost 1 s each, and so do those of an edge router of release 0.5.0.
