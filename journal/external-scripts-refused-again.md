# Refusing scripts outside `directory`, for good

## Problem

Release 0.6.0 [copied such a script](external-script-refused.md) with the modules that its text seemed to import, and refused it if the
text seemed to need more. Four rounds of rules did not converge. An independent tester (a model) wrote a script that read an optional
`main.ini` through `sys.argv[0].replace(…)`: it printed 0.9 by itself and 0.5 in the cluster, without a warning.

## Options

| Option | Verdict |
|---|---|
| More rules | A script's dependencies are undecidable from its text. |
| Hide unpinned files from the function | Interpreters need the host's libraries, and a hidden optional file gives the same wrong answer. |
| **Refuse the script** | The user states the files. The manifest's paths then follow from the declaration and the directory listing, which a property test checks. |

With `directory` but without `files`, that script still prints 0.5. The manual says to list every file.

## Existing versions

Packages of 0.6.0 have their copies, and their paths follow from the text of `command`, so they keep running. For the others, nothing in the
map says which release pinned them. The node therefore applies the same check to the *relocated* declaration: whatever script is then outside
the copy is an original. That also catches the links and the shell text that 0.5.0 did not relocate.

A refused version is still offered, with a start error and no process. Failing its installation would have withdrawn its route, and with it the
saved results. An installed version of 0.6.0 is refused too, because a node could rebuild its list of modules only with the deleted analysis.

`restore` no longer accepts an installed version that a new cluster has pinned with more files than 0.5.0 did. Such a declaration needs a new
`version` in any case.
