# Functions files that worked in 0.5.0 were refused

**Found by** a developer (a model). Nine fault tests failed to start, since their worker is outside `directory`.
[The refusal](script-outside-directory.md) also exempted every script without an extension in a directory named `bin`, so an
edit to `/srv/app/bin/job` still changed a version's results.

**Cause.** A manifest could describe only files below `directory`, so refusal was the only alternative to running the original.

**Fix.** Such a script is pinned below `.nearfield-external`, with the Python modules that it imports from its own directory.
Its path in the manifest follows from the text of `command`, so the digest decides the relocation, and no format changes.
Launchers are exempt only inside a virtual environment, a conda prefix or a version manager's directory.

**Rejected.** Copying the script's whole directory would pin `/tmp` or a home directory, whose changes would make nodes
differ. Links to the other originals would leave imported code unpinned.

**Cost.** A script that locates files from its own path is still refused, since its copy would save errors. A module with a
computed name is missing from the copy. Such functions get another digest; versions pinned earlier keep running the original.
A node of 0.5.0 runs the original of a newly deployed script.

**Tests.** `deployed_script_outside_the_directory_is_pinned_with_its_modules`, its counterpart for `up`, and
`a_script_outside_the_directory_is_pinned_but_the_hosts_software_is_not`. They replace the two tests of the refusal.
