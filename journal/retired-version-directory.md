# A retired version read another version's files after a rollback

An independent tester (a model) deployed a version whose `environment` named a pinned model by its absolute path, retired it,
and deployed it again from a checkout in another directory. All 10 new results came from the next version's model. The path
was no longer inside `directory`, so it was not relocated. A published version is refused in that case, but `retire` had
discarded the directory that the check needs.

A retired package now keeps its directory in the map, if its `command` or `environment` names it. The check also
uses the version's own relocation rule now, so it sees paths inside shell text. The test is
`a_retired_version_with_absolute_paths_is_refused_from_another_directory`. Each such version keeps one path in the map for
ever. Versions that an earlier release retired have lost theirs, and are not checked.
