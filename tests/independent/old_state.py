"""Reboots, old disks, clones, and an old or empty lease store."""

import time

from harness.cluster import Json
from independent.stage import NO_QUORUM, PAST_THE_LEASE_S, REFUSED, Fault, Stage

A_FEW_SECONDS = 3.5
LONG_ENOUGH_TO_RESUME_S = 2.5


class OldState(Stage):
    def faults(self) -> list[Fault]:
        return [self.reboot_of_two, self.reboot_of_all, self.one_gone_as_another_reboots, self.host_lost,
                self.reboot_while_another_is_away, self.wipe_as_another_reboots,
                self.daemons_killed_in_a_crash, self.old_backup_as_the_primary_dies,
                self.old_primary_as_a_backup_is_cut_off, self.clone_across_a_partition,
                self.clone_of_a_dead_host, self.old_store_under_running_hosts,
                self.old_store_under_stopped_hosts]

    def serve(self) -> None:
        with self.window("serving"):
            self.await_service()

    def needing(self, gone: str, rebooted: str) -> list[str]:
        """The VMs that lose their primary, and have only one replica left that can be trusted."""
        both = {gone, rebooted}
        return [vm for vm in self.clients.vms
                if both <= self.members(vm) and self.cluster.vm(vm)["primary"] in both]

    def hold(self, paused: list[str], via: str) -> None:
        """These must wait and say why. A pause of any other VM is needless."""
        others = [vm for vm in self.clients.vms if vm not in paused]
        with self.window("silent", paused), self.window("serving", others):
            time.sleep(LONG_ENOUGH_TO_RESUME_S)
            self.await_service(others)
            for name in paused:
                vm = self.cluster.vm(name, via=[via])
                self.expect(f"{name}'s state, and whether it says why", (vm["state"], bool(vm["reason"])),
                            ("paused", True))

    def two_members(self) -> list[str]:
        return self.random.sample([self.primary, self.backups[0]], 2)

    def reboot_of_two(self) -> None:
        self.dev("reboot", *self.random.sample([self.primary, *self.backups], 2))
        self.serve()

    def reboot_of_all(self) -> None:
        everything = self.random.random() < 0.5
        self.dev("reboot", *(self.cluster.servers if everything else self.cluster.hosts))
        self.cluster.lease_leader()
        self.serve()

    def lose_one_and_reboot_another(self) -> tuple[str, list[str]]:
        """Gives the host that is gone, and the VMs that wait for it."""
        self.await_three_replicas()  # A stand-in from the last fault could take a seat just before the kill.
        gone, rebooted = self.two_members()
        paused = self.needing(gone, rebooted)
        self.dev("kill", gone, rebooted)
        self.dev("restart", rebooted)
        self.hold(paused, rebooted)
        return gone, paused

    def one_gone_as_another_reboots(self) -> None:
        self.lose_one_and_reboot_another()

    def host_lost(self) -> None:
        gone, paused = self.lose_one_and_reboot_another()
        with self.window("silent", paused):
            self.expect("`host lost` without its option", self.exit_code("host", "lost", gone), REFUSED)
            time.sleep(0.5)
        self.cluster.keel("host", "lost", gone, accept_loss=True, no_wait=True)
        self.serve()
        self.expect("`host lost` again", self.exit_code("host", "lost", gone, accept_loss=True), 0)

    def reboot_while_another_is_away(self) -> None:
        away, *rest = self.random.sample([self.primary, *self.backups], 3)
        self.ride_out("kill", away)
        time.sleep(A_FEW_SECONDS - PAST_THE_LEASE_S)
        self.dev("reboot", *rest[:self.random.choice([1, 2])])
        self.serve()

    def wipe_as_another_reboots(self) -> None:
        emptied, rebooted = self.random.sample([self.primary, *self.backups], 2)
        self.dev("kill", emptied, rebooted)
        self.dev("kill", emptied, wipe=True)

    def daemons_killed_in_a_crash(self) -> None:
        """Their machines stay up, so nothing becomes suspect."""
        self.dev("kill", self.primary)
        self.dev("restart", *self.backups[:self.random.choice([1, 2])])
        self.serve()

    def old_backup_as_the_primary_dies(self) -> None:
        """Only the dead primary has the last commits, whether or not the third was marked out."""
        behind, old = self.backups
        self.dev("partition", self.primary, from_=behind)
        cut_off = self.random.random() < 0.5
        cut = self.dev("partition", old, from_="lease-store")["fault"] if cut_off else None
        snapshot = self.dev("snapshot", old)["snapshot"]
        self.await_service([self.vm])
        time.sleep(self.random.choice([0, 0.3, 2.5]))
        holder = self.cluster.vm(self.vm, via=[self.primary])["primary"]
        self.dev("kill", self.primary, old)
        self.dev("kill", old, restore=snapshot)
        if cut:
            self.dev("heal", cut)
        self.dev("restart", old)
        with self.window("silent", [self.vm] if holder == self.primary else []):
            time.sleep(LONG_ENOUGH_TO_RESUME_S)

    def old_primary_as_a_backup_is_cut_off(self) -> None:
        behind, current = self.backups
        self.dev("partition", self.primary, from_=behind)
        snapshot = self.old_copy(self.primary)
        self.dev("partition", current)
        self.dev("kill", self.primary, restore=snapshot)
        self.dev("heal", *(fault["fault"] for fault in self.dev("status")["faults"]
                           if current not in fault["targets"]))
        time.sleep(LONG_ENOUGH_TO_RESUME_S)

    def clone_across_a_partition(self) -> None:
        """The two that are cut off go on, so a clone that voted would run a second guest."""
        cut_off = self.two_members()
        rest = [host for host in self.cluster.hosts if host not in cut_off]
        ways: list[Json] = [{}, {"wipe": True}, {"restore": self.old_copy(cut_off[0])}]
        self.dev("partition", *cut_off, from_=[*rest, "lease-store"])
        with self.clone(cut_off[0], beside=self.backups[1], **self.random.choice(ways)):
            time.sleep(LONG_ENOUGH_TO_RESUME_S)
        # Both sides meet first, with the clone still there.
        self.dev("heal", self.dev("status")["faults"][0]["fault"])
        self.serve()
        self.end_the_clone()

    def clone_of_a_dead_host(self) -> None:
        """As when a machine is replaced from its backup, and then turns out to be alive."""
        snapshot = self.old_copy(self.primary)
        with self.window("serving"):
            frozen = self.dev("pause", self.primary)["fault"]
            self.dev("partition", self.primary)
            with self.clone(self.primary, restore=snapshot, beside=self.backups[0]) as clone:
                time.sleep(PAST_THE_LEASE_S)
                self.await_service()
                self.dev("heal", frozen, frozen + 1)
                self.await_exit(self.primary if self.cluster.server(clone)["state"] != "yielded" else clone)
                self.await_service()
        self.end_the_clone()

    def end_the_clone(self) -> None:
        """It may have become a member, so the VMs look protected until its end is noticed."""
        self.ride_out("heal")

    def spoil_the_store(self, *others: str) -> None:
        """A copy has missed a move."""
        snapshot = self.old_copy("lease-store")
        self.cluster.keel("vm", "move", self.vm, to=self.random.choice(self.others()), timeout=60)
        time.sleep(self.random.choice([0, 1]))
        ways: list[Json] = [{"restore": snapshot}, {"restore": snapshot, "by_etcd": True}, {"wipe": True}]
        how = self.random.choice(ways)
        print(f"  {how}", flush=True)
        self.dev("kill", "lease-store", *others)
        self.dev("kill", "lease-store", **how)

    def old_store_under_running_hosts(self) -> None:
        self.spoil_the_store()
        with self.window("serving"), self.window("pinned"):
            self.revive("lease-store")
            time.sleep(PAST_THE_LEASE_S)
            self.await_service()
        self.rebuild()

    def old_store_under_stopped_hosts(self) -> None:
        """One host starts late, and no VM has anything to go by until the rebuild."""
        self.spoil_the_store(*self.cluster.hosts)
        late = self.random.choice(self.cluster.hosts)
        with self.window("silent"), self.window("pinned"):
            self.revive("lease-store", *(host for host in self.cluster.hosts if host != late))
            time.sleep(LONG_ENOUGH_TO_RESUME_S)
            self.expect("a rebuild without a host", self.exit_code("lease-store", "rebuild"), NO_QUORUM)
            self.dev("restart", late)
        self.rebuild(start_found=True)
