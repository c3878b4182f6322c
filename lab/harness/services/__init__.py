"""The benchmark of ordinary services."""
