# Versions that 0.5.0 deployed or retired read unpinned files

**Found by** a developer (a model), as limits of [two](retired-version-directory.md) [fixes](script-outside-directory.md).

**A retired version, from another directory.** Release 0.5.0 discarded the directory at `retire`, so nothing refused the
deployment, and absolute paths reached the originals. `deploy` now infers the directory: it is any other one in which the
declaration names a path of the manifest, and which has one of its files or lacks that path. The cost is a false refusal of a
retired version that names, say, `/etc/app/model` and pins its own `model`. It then needs a new `version`. A deleted
checkout that only a search path names is not recognized. The test is
`a_version_that_was_retired_without_its_directory_is_refused_from_another_one`.

**A script outside `directory`: still open for deployed versions.** Release 0.5.0 recorded neither its bytes nor its digest, so no
node can tell whether it has been edited. A copy at each node's first start would freeze different bytes on nodes that start
before and after an edit, and was not built. `deploy` warns, and `up` now gives such an installed function a new, pinned version.
`a_version_that_was_pinned_without_its_external_script_ignores_an_edit` is expected to fail.
