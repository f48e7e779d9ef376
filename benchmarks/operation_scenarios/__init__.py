"""The subcommands of operations.py. Each has `add_arguments` and `run_scenario`."""
