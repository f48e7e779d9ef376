"""Audits two sites, and two rooms with a witness, on hosts in separate network namespaces."""
