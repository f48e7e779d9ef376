# A device could run its functions on another's cached blob

**Found by** a developer (a model), by reading. A function that returns its input thus disclosed any cached blob to a device that
knew its digest. [References](references.md) need a token for their function, but uploads had no owner.

**Cause.** The edge router's blob store and the executor's cache were keyed by digest alone.

**Fix.** Both are keyed by caller and digest. Merging must not confer ownership, since an identical request needs no blob. An executor
therefore caches an upload only while its job has one caller, and marks the inputs private when it passes them on under another.
An edge router does the same when it repeats a merged call with another device's HTTP upload.

**Tests.** `digest_alone_gives_no_access_to_another_devices_blob` on real processes, and the last two tests of `attachments` in both the
forwarder and the executor.

**Cost.** Devices that use one blob in different requests each upload it, and the caches hold a copy for each. Without credentials, a
caller is a host. Nodes of release 0.5.0 keep the fault. A [later fix](blob-owned-by-last-supplier.md) covers a blob with two suppliers.
