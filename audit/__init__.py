"""An independent check of the documented promises; see docs/internals/audit.md."""
