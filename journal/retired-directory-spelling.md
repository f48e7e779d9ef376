# A doubled slash made a retired version lose its directory

**Found by** an independent tester (a model). With `MODEL = "/srv//app/model.txt"`, a retired version was accepted from another
checkout, and answered from the next version's model.

**Cause.** `retire` searched the declaration for the directory as text, whereas relocation compares components.

**Fix.** Both texts are normalized first. The test is `a_retired_version_keeps_a_directory_that_it_spells_with_other_separators`.
