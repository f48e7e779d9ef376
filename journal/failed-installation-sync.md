# Damaged requirements after a failed sync

**Found by** an independent tester (a model).

**Symptom.** One `syncfs` failed during an installation, and the repeated deployment exited 0. After a reboot, 10 of 30
results came from a damaged file of the wheel. Deploying again did not repair it.

**Cause.** The failed attempt left its files in `objects`. The retry hashed them from the page cache, and replaced its own
new files with links to them. Nothing verified an installation afterwards.

**Fix.** An object is compared as the disk has it. An installation gets a manifest, is verified from the disk before it
gets its name, and again whenever a version is set up. One that fails is installed again.

An installation of 0.5.0 has no manifest, so it is installed again too. If uv fails, as when the index is gone, the node
keeps it only if every file has a hash in the wheels' `RECORD` files, and deletes the bytecode, which has none. Using
`RECORD` first was rejected, because every upgraded installation would lose its bytecode.

**Cost.** Each deployment and node start hashes the installation, and the first start after the upgrade runs uv. Neither
was measured. Installations that 0.4.0 made inside a package are still not verified.

**Tests.** `test_a_damaged_installation_is_replaced`, `a_repeated_installation_does_not_link_to_a_damaged_file` and
`an_installation_without_a_manifest_is_adopted_only_if_its_records_match`.
