"""Payments from plain HTTP clients, through the gateway and from VM to VM, to two ordinary HTTPS banks."""
