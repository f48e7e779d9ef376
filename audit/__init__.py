"""An independent check of the documented promises; see docs/audit.md."""
