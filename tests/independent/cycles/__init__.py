"""VMs that call each other in cycles, with large responses, while their hosts and gateways fail."""
