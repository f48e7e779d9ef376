# Commands wrote back the versions that they had read

**Found by** an independent tester (a model).

**Symptom.** A failing `function deploy` put back a retention of 5 s that a concurrent deployment had lengthened to 30 days,
and 20 of 20 results ran again. With a long upload, both commands exited 0. It also published a version that `retire` had
just retired, and `retire` then waited for ever.

**Cause.** `FunctionChange::Deploy` overwrote a version's entry unconditionally. Staging, reverting, the last change of
retention and `restore` all built that entry from the map that they had read at their start.

**Fix.** `FunctionChange::Conditional` carries the expected entry, or the expected traffic, and the leader compares it when
it applies the change. A revert expects what its own command staged. Ending a canary, activating a first version and
`restore` expect the traffic on which they based their decision. `retire` fails if a later command deploys the version again.

Equal entries are not enough when two commands deploy the same settings and one fails. So staged settings of a published
version start with a space, which the command that succeeds removes. That write also gives the check before a shorter
retention a new map version, without which it does not notice a node that is cut off.

**Rejected.** Reading the map again still races. Map versions change too often to compare. A revision field in the entry
would not reach nodes of earlier releases.

**Cost.** Of two overlapping commands that change one version differently, one fails and must be repeated. Each operation
takes one more request, and a change of settings one more map version; neither was timed. While the leader runs an earlier
release, only the command checks the condition, just before it submits the change. If two overlapping changes of settings both
fail, the first one's settings can remain, but no retention is shortened.

**Tests.** `failed_deployment_reverts_only_its_own_settings`, `failed_deployment_undoes_no_retirement` and
`a_change_commits_only_while_its_precondition_holds`.
