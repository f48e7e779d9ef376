# A token in a declaration is stored on every node

**Found by** an independent tester (a model). `deploy` refused a cluster's token in a pinned file, but accepted one in `environment` or `command`. It was
then in plain text in the data of all compute nodes and controllers.

**Cause.** Only files were searched.

**Fix.** The same search reads the declaration. Like the other refusals, it stops only a new version.

**Test.** `a_credential_is_refused_in_the_declaration`.
