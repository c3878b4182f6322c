"""Faults under load, with a stock etcd as the external service. Its own revision history is the judge."""
