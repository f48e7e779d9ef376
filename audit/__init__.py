"""An independent check of the documented promises; see docs/reference/audit.md."""
