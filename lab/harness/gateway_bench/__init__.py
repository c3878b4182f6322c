"""The benchmark of the gateway and HTTP outlets."""
