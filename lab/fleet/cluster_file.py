"""Prints the cluster file of a fleet: three sites of three racks, and five lease members."""

import argparse

SITES = 3
RACKS_IN_A_SITE = 3
# By site and rack. No rack has two, and no site has a majority.
LEASE_RACKS = {(0, 0), (0, 1), (1, 0), (1, 1), (2, 0)}


def cluster_file(hosts: list[str], bank: str, state: str) -> str:
    """Machine i is host h<i>. Sites and racks are runs of machines, and a rack's first may have lease<i>."""
    lines = ['name = "fleet"', f'state_dir = "{state}"', "[bank]", f'address = "{bank}"']
    racks_begun: set[tuple[int, int]] = set()
    for index, address in enumerate(hosts):
        site, rack = divmod(index * SITES * RACKS_IN_A_SITE // len(hosts), RACKS_IN_A_SITE)
        place = [f'site = "s{site}"', f'rack = "r{rack}"', f'address = "{address}"']
        lines += ["[[host]]", f'name = "h{index}"', *place]
        if (site, rack) in LEASE_RACKS - racks_begun:
            lines += ["[[lease_member]]", f'name = "lease{index}"', *place]
        racks_begun.add((site, rack))
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bank", required=True, help="the address of the bank's machine")
    parser.add_argument("--state", required=True, help="the folder for data, on every machine")
    parser.add_argument("hosts", nargs="+", help="the address of each host")
    options = parser.parse_args()
    if len(options.hosts) < SITES * RACKS_IN_A_SITE:
        parser.error(f"a fleet needs a host for each of its {SITES * RACKS_IN_A_SITE} racks")
    print(cluster_file(options.hosts, options.bank, options.state))


if __name__ == "__main__":
    main()
