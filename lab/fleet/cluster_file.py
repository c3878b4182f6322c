"""Prints the cluster file of a fleet: three sites of three racks, and five lease members."""

import argparse

SITES = 3
RACKS_IN_A_SITE = 3
# By site and rack. No rack has two, and no site has a majority.
LEASE_RACKS = [(0, 0), (0, 1), (1, 0), (1, 1), (2, 0)]


def server(kind: str, name: str, site: int, rack: int, address: str) -> list[str]:
    return [f"[[{kind}]]", f'name = "{name}"', f'site = "s{site}"', f'rack = "r{rack}"',
            f'address = "{address}"']


def cluster_file(hosts: list[str], lease_members: list[str], bank: str, state: str) -> str:
    """The servers are h0 and lease0 onwards. Sites and racks are runs of hosts."""
    lines = ['name = "fleet"', f'state_dir = "{state}"', "[bank]", f'address = "{bank}"']
    for index, address in enumerate(hosts):
        site, rack = divmod(index * SITES * RACKS_IN_A_SITE // len(hosts), RACKS_IN_A_SITE)
        lines += server("host", f"h{index}", site, rack, address)
    for index, ((site, rack), address) in enumerate(zip(LEASE_RACKS, lease_members, strict=True)):
        lines += server("lease_member", f"lease{index}", site, rack, address)
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bank", required=True, help="the address of the bank's machine")
    parser.add_argument("--lease", required=True, nargs=len(LEASE_RACKS), metavar="ADDRESS",
                        help="the lease members' machines: two in s0, two in s1 and one in s2")
    parser.add_argument("--state", required=True, help="the folder for data, on every machine")
    parser.add_argument("hosts", nargs="+", help="the address of each host")
    options = parser.parse_args()
    if len(options.hosts) < SITES * RACKS_IN_A_SITE:
        parser.error(f"a fleet needs a host for each of its {SITES * RACKS_IN_A_SITE} racks")
    print(cluster_file(options.hosts, options.lease, options.bank, options.state))


if __name__ == "__main__":
    main()
