"""Runs the bench on separate machines, and says where their time went. docs/fleet.md has the steps."""
