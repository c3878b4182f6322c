# The first look-up of a name came too late

Found by the tester `programs`, a model. Cases: `commands-fail-with-first-name-server-down`, `failover-waits-for-the-first-name-server`,
`host-whose-address-becomes-a-name-finds-itself`.

## How it showed
With hosts known by name and the first name server down, every command failed, and a failover took 5.2 s. With both down there was none. Separately, a
host whose address was changed to a name for the same address took itself for a rival.

## Cause
A dial's 2 s included its look-up. A VM's two backups first dialled each other in the takeover. Addresses were compared as text.

## Fix
A dial's time begins with its first socket, and a command's first probe allows for two dead name servers. A host looks up each other host and each
member of etcd when it first hears of them. A probe for a rival that ends at the host's own address and port has found none.

## Cost
A look-up, on a thread of its own, for each host's name at each start.

## Test
`Names.OneThatWasPreparedNeedsNoServerWhenItIsFirstDialled`, `TwoAddresses.ALookUpDoesNotUseUpTheTimeOfADial`, and
`test_a_host_whose_address_is_given_another_name_does_not_find_itself` in tests/test_clones.py.
