# Bugs

Each entry says how a bug showed, its cause, its fix and what the fix left open. Many were found by testers. These were
models, each named for the area that it tested, and a "case" is the script with which one reproduced a bug.
The bugs that are open today are in the [known issues](../../docs/known-issues.md), and the key decisions are in the
[journal's index](../README.md).

## Swaps, outlets and banks

- [`keel-bank conform` passed broken banks](swaps/conform-passed-broken-banks.md)
- [A busy etcd key stopped a whole stream](swaps/a-busy-etcd-key-stopped-a-stream.md)
- [A caller got one byte of its response in a restart](swaps/a-caller-got-one-byte.md)
- [A dead name server stopped every dial](swaps/a-dead-name-server-stopped-every-dial.md)
- [A dead second address ended the dial to a distant one](swaps/a-dead-second-address-ended-the-dial.md)
- [A delete dropped committed swaps and calls](swaps/a-delete-dropped-committed-output.md)
- [A delete ends a busy worker](swaps/a-delete-ends-a-busy-worker.md)
- [A delete that loses the lease store pauses its VM (open)](swaps/a-delete-in-doubt-pauses-its-vm.md)
- [A distant host seemed to lose the bank between pings](swaps/a-distant-host-seemed-to-lose-the-bank.md)
- [A held swap was made for a caller that waited without reading](swaps/a-caller-that-had-not-read-was-paid.md)
- [A parting swap was dropped because its socket was in an epoll](swaps/a-parting-swap-in-an-epoll-was-dropped.md)
- [A program started on an owed list that nobody had acknowledged](swaps/a-program-started-on-an-owed-list.md)
- [A program that crashed with its memory full lost its last swaps](swaps/full-program-lost-its-last-swaps.md)
- [A read between two legs of a transfer passed for idleness](swaps/a-read-between-two-legs-passed-for-idle.md)
- [A reconciler was not told which connection had lost bytes](swaps/a-reconciler-was-not-told-of-lost-bytes.md)
- [A restart between two tries of a call made a swap unknown to its service](swaps/swap-between-two-tries-was-made-unknown.md)
- [A restart did not wait for a payer that gave other calls up](swaps/a-payer-that-gave-other-calls-up-was-not-awaited.md)
- [A restart paid held swaps whose callers had given up](swaps/held-swaps-were-paid-when-callers-gave-up.md)
- [A retry that only polled passed for a parting swap](swaps/a-retry-that-polled-passed-for-a-parting-swap.md)
- [A retry that timed out at once passed for a parting swap](swaps/a-late-retry-passed-for-a-parting-swap.md)
- [A sleeping program was ended before it booked](swaps/a-sleeping-program-was-ended-before-it-booked.md)
- [A slow read passes for a long poll](swaps/a-slow-read-passes-for-a-long-poll.md)
- [A thread that a restart held back passed for idle](swaps/a-held-thread-passed-for-idle.md)
- [After a power cut or a rebuild, a VM waited for an outlet that it did not need](swaps/vm-waited-for-an-outlet-it-did-not-need.md)
- [An abandonment never reached the program](swaps/an-abandonment-never-reached-the-program.md)
- [An ended VM hid its unsent swaps](swaps/an-ended-vm-hid-unsent-swaps.md)
- [An outcome that was read and never recorded was on no list](swaps/a-read-outcome-was-on-no-list.md)
- [An owed call changed its id, and the list kept a stale outcome](swaps/an-owed-call-changed-its-id.md)
- [One bad address of a name stopped all payments](swaps/one-bad-address-stopped-all-payments.md)
- [One call that was given up hid the first retry](swaps/one-call-given-up-hid-the-first-retry.md)
- [Payments for a dead outlet held up those for a healthy one](swaps/dead-outlet-held-up-another.md)
- [Pings closed the way to a distant bank](swaps/pings-closed-the-way-to-a-distant-bank.md)
- [Random swap numbers got 416](swaps/random-swap-numbers-got-416.md)
- [Rebalancing and drains fed VMs to a host that could not reach the bank](swaps/vms-fed-to-a-host-without-the-bank.md)
- [Swaps aborted a service that had used up its memory](swaps/swaps-aborted-a-full-service.md)
- [Swaps that the kernel had accepted were dropped](swaps/accepted-swaps-were-dropped.md)
- [The first look-up of a name came too late](swaps/the-first-look-up-came-too-late.md)
- [The first process lost its range of numbers](swaps/the-first-process-lost-its-range.md)
- [The next program without a port got its predecessor's outcomes](swaps/the-next-program-got-its-predecessors-outcomes.md)

## Clients, requests and replies

- [A backlog fed itself](clients/a-backlog-fed-itself.md)
- [A control character hid a response](clients/a-control-character-hid-a-response.md)
- [A host that is cut from etcd replays a stored reply under old terms](clients/a-cut-off-host-replays-a-stored-reply.md)
- [A host without etcd kept an old route](clients/a-host-without-etcd-kept-an-old-route.md)
- [A late try paid after its key was called unused](clients/a-late-try-paid-after-its-key-was-called-unused.md)
- [A lowered credit cut clients off](clients/a-lowered-credit-cut-clients-off.md)
- [A paid request was said not to have run](clients/a-paid-request-was-said-not-to-have-run.md)
- [A program could say that nothing had run](clients/a-program-could-say-that-nothing-had-run.md)
- [A resumed session was never asked for its certificate](clients/a-resumed-session-was-never-asked-for-its-certificate.md)
- [A retired name ran again for another holder](clients/a-retired-name-ran-again-for-another-holder.md)
- [A short stall collapsed a VM with keyed clients](clients/a-short-stall-collapsed-a-vm-with-keyed-clients.md)
- [A trace said "not run" without proof](clients/a-trace-said-not-run-without-proof.md)
- [A UUID as a key closed the Python journal](clients/a-uuid-key-closed-the-python-journal.md)
- [A waiting request kept the old no-effect list](clients/a-waiting-request-kept-the-old-no-effect-list.md)
- [Clients behind one address never got a connection](clients/clients-behind-one-address-never-got-a-connection.md)
- [HAProxy dropped the only hosts that could serve](clients/haproxy-dropped-the-only-hosts-that-could-serve.md)
- [`keel vm send` gave wrong exit codes](clients/vm-send-gave-wrong-exit-codes.md)
- [`keel vm send` read its input from the start](clients/vm-send-read-its-input-from-the-start.md)
- [A 429 after paying freed the key](clients/a-429-after-paying-freed-the-key.md)
- [A closed Python client refused a request that had been paid](clients/resend-refused-after-close.md)
- [A damaged journal passed as sound](clients/a-damaged-journal-passed-as-sound.md)
- [A forget that was made was called refused](clients/a-forget-that-was-made-was-called-refused.md)
- [A forked child destroyed the Python client's journal](clients/forked-child-destroys-journal.md)
- [A full room for keys went unreported](clients/a-full-room-for-keys-went-unreported.md)
- [A held request outlived its key](clients/a-held-request-outlived-its-key.md)
- [A load balancer was misled](clients/a-load-balancer-was-misled.md)
- [A new journal deleted its neighbour](clients/a-new-journal-deleted-its-neighbour.md)
- [A number of a reassigned name ran again](clients/a-reassigned-name-ran-again.md)
- [A paid request got 404](clients/a-paid-request-got-404.md)
- [A pause refused new keys](clients/a-pause-refused-new-keys.md)
- [A Python `call` paid again in a new VM](clients/a-python-call-paid-again-in-a-new-vm.md)
- [A read whose key 0.5.0 had kept ran again](clients/a-kept-read-ran-again-after-an-upgrade.md)
- [A receipt of 20 KiB became a final 502](clients/large-reply-became-a-502.md)
- [A request passed for one of its VM's namesake](clients/a-request-passed-for-its-namesakes.md)
- [A request that was passed on late paid again in a new VM](clients/a-late-request-paid-in-a-new-vm.md)
- [A resend was another request](clients/a-resend-was-another-request.md)
- [A retry ran again in a new VM of the same name](clients/a-retry-ran-in-a-new-vm.md)
- [A stale id shut clients out while etcd was down](clients/a-stale-id-shut-clients-out.md)
- [A stop during a failover forgot a caller that was away](clients/a-failover-forgot-an-absent-caller.md)
- [A timeout came together with its outcome](clients/a-timeout-came-with-its-outcome.md)
- [A token that was signed anew refused a true repeat](clients/a-token-signed-anew-refused-a-repeat.md)
- [A waiting restart kept every attempt](clients/a-waiting-restart-kept-every-attempt.md)
- [A wrong clock freed a hostname](clients/a-wrong-clock-freed-a-hostname.md)
- [Abandoning kept the keys of requests that never ran, and missed others](clients/abandoning-kept-keys-and-missed-requests.md)
- [An abandoned request ran later](clients/an-abandoned-request-ran-later.md)
- [An answered send ran again after a forget](clients/an-answered-send-ran-again-after-a-forget.md)
- [An assigned name had lost its floor](clients/an-assigned-name-had-lost-its-floor.md)
- [An unknown Transfer-Encoding ran an empty request](clients/unknown-transfer-coding.md)
- [Asking for a VM's id held requests up](clients/asking-for-an-id-held-requests-up.md)
- [Callers could hold more than their share](clients/callers-could-hold-more-than-their-share.md)
- [Each repeat of a key fetched its own reply](clients/each-repeat-fetched-its-own-reply.md)
- [Headers that came in pieces had no limit](clients/headers-in-pieces.md)
- [Large replies pushed each other out](clients/large-replies-pushed-each-other-out.md)
- [Large replies that follow a small one are forgotten at a failover](clients/large-replies-after-a-small-one-are-forgotten.md)
- [Later replies pushed a request out](clients/later-replies-pushed-a-request-out.md)
- [No answer ever came over a slow line](clients/client-on-a-slow-line.md)
- [One address filled a small room for keys](clients/one-address-filled-a-small-room-for-keys.md)
- [One caller could take a host's connections and memory](clients/one-caller-took-a-whole-host.md)
- [One caller took all streams, or all memory](clients/one-caller-took-all-streams-or-all-memory.md)
- [One crash lost a key's age](clients/one-crash-lost-a-keys-age.md)
- [One long header cut off other requests](clients/one-long-header-cut-off-other-requests.md)
- [Python's `call` repeated a copy](clients/a-python-call-repeated-a-copy.md)
- [Replies to another name pushed an unread one out](clients/another-names-replies-pushed-one-out.md)
- [The journal's file held nothing after a crash, and a backup dropped its lock](clients/journal-file-lacks-requests.md)
- [The Python client overran its timeout after a large reply](clients/a-timeout-was-ignored-behind-large-replies.md)
- [The room for keys filled needlessly](clients/the-room-for-keys-filled-needlessly.md)
- [Two `keel vm send` drew one number](clients/two-sends-drew-one-number.md)
- [Unfetched replies held the guest, or were forgotten](clients/unfetched-replies-held-the-guest.md)
- [Waiting requests filled the link](clients/waiting-requests-filled-the-link.md)

## Failover and repair

- [A backup's pause stopped a payer's other work for seconds](failover/a-backups-pause-stopped-a-payers-work.md)
- [A crash and a reboot together must pause the VM](failover/a-crash-and-a-reboot-together-must-pause.md)
- [A dead backup beside a slow one got no stand-in](failover/a-dead-backup-beside-a-slow-one-got-no-stand-in.md)
- [A distant backup delayed a failover, or prevented it and all repair](failover/a-very-distant-backup-prevents-a-failover.md)
- [A distant backup, or a slow former primary, held the guest back](failover/distant-or-slow-backup-held-its-guest-back.md)
- [A distant controller prevented all repair](failover/a-distant-controller-prevented-all-repair.md)
- [A failover waits for a slow backup, a copy, or a host without descriptors](failover/failover-waits-for-a-second-copy.md)
- [A former primary answered from its old state](failover/a-former-primary-answered-from-old-state.md)
- [A frozen runner kept its VM](failover/frozen-runner-kept-its-vm.md)
- [A hand-over that waited for etcd prevented the void of a mark](failover/an-open-claim-prevented-a-void.md)
- [A hand-over to a distant host was always taken back](failover/a-distant-heir-was-never-waited-for.md)
- [A host that was short of memory kept its VM](failover/a-host-short-of-memory-kept-its-vm.md)
- [A large VM resumed at once, and was silent while its memory loaded](failover/a-large-vm-was-silent-while-its-memory-loaded.md)
- [A lossy primary with HTTP outlets kept its VM](failover/a-lossy-primary-with-http-outlets-kept-its-vm.md)
- [A mark of unknown fate kept a member from counting](failover/a-mark-of-unknown-fate-kept-a-member-out.md)
- [A member that was marked out could not count again without etcd](failover/a-marked-member-could-not-count-without-etcd.md)
- [A move from a displaced host to its stand-in became a failover](failover/a-move-from-a-displaced-host-became-a-failover.md)
- [A move hid the note of commits](failover/a-move-hid-the-note-of-commits.md)
- [A move waited for a runner that never started](failover/a-move-waited-for-a-runner-that-never-started.md)
- [A move was given up with a wrong reason](failover/a-move-was-given-up-with-a-wrong-reason.md)
- [A new controller stalled its host](failover/a-new-controller-stalled-its-host.md)
- [A paused primary gave way to a backup that could not take over](failover/a-paused-primary-gave-way-to-a-suspect.md)
- [A primary let go when nobody could claim](failover/a-primary-let-go-while-etcd-was-down.md)
- [A primary on a bad link or a slow disk kept its VMs](failover/primary-on-a-bad-link-kept-its-vms.md)
- [A primary on a lossy or narrow link let go too late](failover/a-lossy-primary-let-go-too-late.md)
- [A primary takes its own load for a bad link](failover/own-load-passed-for-a-bad-link.md)
- [A primary that could not reach etcd kept VMs that it could not serve](failover/primary-without-etcd-kept-its-vms.md)
- [A primary that had let go held up the failover from its dead heir](failover/a-primary-that-let-go-waited-for-a-dead-heir.md)
- [A rack that was lost during a change of members was awaited](failover/a-rack-lost-in-a-move-was-awaited.md)
- [A relayed primary got an heir without its outlet](failover/a-relayed-primary-got-an-heir-without-its-outlet.md)
- [A relayed report kept a controller in office](failover/a-relayed-report-kept-a-controller-in-office.md)
- [A repair alternated between two hosts](failover/a-repair-alternated-between-two-hosts.md)
- [A sick primary let go too late, or never](failover/sick-primary-let-go-too-late.md)
- [A silent host had the lease store to itself](failover/a-silent-host-had-the-lease-store-to-itself.md)
- [A slow backup was left behind, and a failover waited for it](failover/a-slow-backup-was-left-behind.md)
- [A slow etcd kept a VM on a narrow link](failover/a-slow-etcd-kept-a-vm-on-a-narrow-link.md)
- [A stand-in that was still filling was proposed beside a slow backup](failover/a-filling-stand-in-was-proposed-beside-a-slow-backup.md)
- [A starved host undid an operator's move](failover/a-starved-host-undid-a-move.md)
- [A turn for an empty class](failover/a-turn-for-an-empty-class.md)
- [A VM bounced between the bank and the better links](failover/a-vm-bounced-between-bank-and-links.md)
- [A VM that could not be repaired kept a cut-off controller in office](failover/an-unrepairable-vm-kept-a-controller.md)
- [A VM that only makes calls waited for every bank](failover/a-vm-that-only-calls-waited-for-every-bank.md)
- [A VM that waited under a void mark named no host](failover/a-void-mark-named-no-host.md)
- [A VM whose primary was cut from etcd was never repaired](failover/a-primary-without-etcd-was-never-repaired.md)
- [Another bank's outage kept VMs on a starved host](failover/another-banks-outage-kept-vms-on-a-starved-host.md)
- [Equal loss on all links deposed primaries](failover/equal-loss-deposed-primaries.md)
- [Every link seemed 100 ms slow](failover/every-link-seemed-100-ms-slow.md)
- [No repair came for a second lost backup, or past a controller's broken link](failover/repair-that-never-came.md)
- [Nudges and queued ticks filled the main thread after two faults](failover/recovery-work-filled-the-main-thread.md)
- [One client stalled the core](failover/one-client-stalled-the-core.md)
- [One slow answer called a stand-in](failover/one-slow-answer-called-a-stand-in.md)
- [One very slow backup silenced a guest for seconds](failover/a-very-slow-backup-silenced-a-guest.md)
- [Readers of status prevented a failover](failover/status-readers-prevented-failover.md)
- [The bank's only answer was waited out](failover/the-banks-only-answer-was-waited-out.md)
- [Two emptied backups were never refilled](failover/two-emptied-backups-were-never-refilled.md)
- [Two hosts that were cut off together vouched for each other](failover/two-cut-off-hosts-vouched-for-each-other.md)
- [Urgent copies stalled a host, and its healthy VMs failed over](failover/urgent-copies-stalled-a-host.md)

## Disks and stores

- [A backup whose reads hung won failovers, and kept the VMs silent](storage/hung-reads-won-failovers.md)
- [A copy of a store on XFS took the room that the store had kept](storage/copy-on-xfs-stops-every-vm.md)
- [A create waited for a disk that had just hung](storage/a-create-waited-for-a-disk-that-had-just-hung.md)
- [A damaged index could not be mended](storage/a-damaged-index-could-not-be-mended.md)
- [A damaged replica is not gone](storage/a-damaged-replica-is-not-gone.md)
- [A damaged tail passed for a torn one](storage/a-damaged-tail-passes-for-a-torn-one.md)
- [A destroyed log vouched for a suspect](storage/a-destroyed-log-vouched-for-a-suspect.md)
- [A disk whose reads hung silenced a guest](storage/hung-reads-silenced-a-guest.md)
- [A full disk kept its old store under the mount](storage/a-full-disk-kept-its-old-store-under-the-mount.md)
- [A full store could not sweep](storage/a-full-store-could-not-sweep.md)
- [A full store trusted old counts](storage/a-full-store-trusted-old-counts.md)
- [A passing wait looked like a full store](storage/a-passing-wait-looked-like-a-full-store.md)
- [A given-up volume passed for the store's place](storage/a-given-up-volume-passed-for-the-place.md)
- [A good disk that came back was overwritten](storage/a-good-disk-that-came-back-was-overwritten.md)
- [A host could not start on a full XFS that holds a copy of its store](storage/no-start-on-a-full-xfs-beside-a-copy.md)
- [A host whose disk hung passed for well, and was chosen first](storage/hung-disk-passed-for-well.md)
- [A host with a stalled disk never stopped](storage/a-stalled-disk-never-stopped.md)
- [A late mount set the real store aside](storage/a-late-mount-set-the-real-store-aside.md)
- [A late volume hid the bare folders' VMs](storage/a-late-volume-hid-the-bare-folders-vms.md)
- [A log with lost frames shows no length](storage/a-log-with-lost-frames-shows-no-length.md)
- [A mount displaced the live store](storage/a-mount-displaced-the-live-store.md)
- [A passing read error ended a VM](storage/a-passing-read-error-ended-a-vm.md)
- [A returning volume needs room for two stores](storage/a-returning-volume-needs-room-for-two-stores.md)
- [A second mount moved nothing](storage/a-second-mount-moved-nothing.md)
- [A second move of a store moved nothing](storage/a-second-move-of-a-store-moved-nothing.md)
- [A single VM stopped at three quarters of the volume](storage/a-single-vm-stopped-at-three-quarters.md)
- [A store left its old copy under the mount](storage/a-store-left-its-copy-under-the-mount.md)
- [A sweep that was behind silenced every VM of its host](storage/sweep-holds-every-vm.md)
- [After a restart on a full XFS, a store could not use its reserve](storage/a-restart-on-a-full-xfs-lost-the-reserve.md)
- [An unmounted volume kept its old store](storage/an-unmounted-volume-kept-its-old-store.md)
- [Cleaning stops the log for a whole sweep](storage/cleaning-stops-the-log-for-a-whole-sweep.md)
- [Deleting the room for a start took the disk out of service](storage/deleting-the-room-for-a-start-failed-the-disk.md)
- [Mended damage returned at the next start](storage/mended-damage-returned-at-the-next-start.md)
- [One bad page disowned a replica](storage/one-bad-page-disowned-a-replica.md)
- [One hung block took all of the store's readers](storage/one-hung-block-took-every-reader.md)
- [One leaf was lost on both hosts](storage/one-leaf-was-lost-on-both-hosts.md)
- [One refilled VM set a late volume aside](storage/one-refilled-vm-set-a-late-volume-aside.md)
- [Read errors that came and went ended a VM](storage/read-errors-that-came-and-went-ended-a-vm.md)
- [Small writes filled a store with patches](storage/small-writes-filled-a-store-with-patches.md)
- [The doubt about lost roots was forgotten](storage/doubt-about-lost-roots-was-forgotten.md)
- [The scrub missed keys, roots and the last VMs](storage/the-scrub-missed-keys-roots-and-last-vms.md)
- [Two bad bits in recent logs cost commits](storage/two-bad-bits-in-recent-logs.md)
- [Two hung reads silenced a host's other VMs](storage/hung-reads-took-the-machines-workers.md)
- [Two mistaken inits cost the votes](storage/two-mistaken-inits-cost-the-votes.md)
- [Under the systemd unit, a lost state folder was not written back](storage/the-unit-hid-a-lost-state-folder.md)

## Rebuilds, restores, exports and imports

- [`--replace` gave wrong reasons, or did nothing](recovery/replace-gave-wrong-reasons-or-did-nothing.md)
- [`vm recover` gave up a replica that was being mended](recovery/recover-gave-up-a-replica-that-was-being-mended.md)
- [`vm recover` gave up on a passing read error](recovery/recover-gave-up-on-a-passing-read-error.md)
- [`vm recover` refused the plan that it had just shown](recovery/recover-refused-the-plan-that-it-had-shown.md)
- [`vm recover` waited for ever for a damaged survivor](recovery/recover-waited-for-a-damaged-survivor.md)
- [A bulk accept freed a batch in mid-run](recovery/a-bulk-accept-freed-a-batch.md)
- [A copy forgot the hosts that its original had given up](recovery/a-copy-forgot-the-given-up-hosts.md)
- [A copy from before the first call was not held](recovery/a-copy-from-before-the-first-call-was-not-held.md)
- [A copy of a copy ran with nothing to accept](recovery/second-copy-runs-unaccepted.md)
- [A copy took its own mark for another's](recovery/a-copy-took-its-own-mark-for-another.md)
- [A cut-off original went on confirming after its replacement](recovery/a-cut-off-original-confirmed-after-its-replacement.md)
- [A deleted original paid beside its copy](recovery/a-deleted-original-paid-beside-its-copy.md)
- [A failed fence freed the copy](recovery/a-failed-fence-freed-the-copy.md)
- [A forced recovery chose a replica that could never take over](recovery/recover-chooses-a-non-member.md)
- [A forced recovery fenced the bank too late](recovery/a-recovery-fenced-the-bank-too-late.md)
- [A forced recovery hid its taken requests](recovery/a-recovery-hid-its-taken-requests.md)
- [A halted original was paused for good by the next power cut](recovery/halted-original-wedges.md)
- [A lost host that nobody remembered blocked a second rebuild](recovery/a-forgotten-lost-host-blocked-a-rebuild.md)
- [A paused VM was not exported if its primary was down](recovery/paused-vm-is-not-exported.md)
- [A rebuild brought a removed TCP rule back](recovery/a-rebuild-brought-a-removed-rule-back.md)
- [A rebuild forgot a forced recovery](recovery/a-rebuild-forgot-a-forced-recovery.md)
- [A rebuild forgot a lost site](recovery/a-rebuild-forgot-a-lost-site.md)
- [A rebuild gave a restored VM's name back to its original](recovery/a-rebuild-gave-a-name-back-to-the-original.md)
- [A rebuild guessed who the members had been](recovery/a-rebuild-guessed-the-members.md)
- [A rebuild lowered the level for a host that had been refused](recovery/rebuild-lowers-the-level.md)
- [A rebuild paused every VM and then could not finish](recovery/rebuild-pauses-and-fails.md)
- [A rebuild paused everything and waited for a full disk](recovery/a-rebuild-waited-for-a-full-disk.md)
- [A rebuild reopened a replaced original](recovery/a-rebuild-reopened-a-replaced-original.md)
- [A rebuild seated a lost log](recovery/a-rebuild-seated-a-lost-log.md)
- [A rebuild started a VM that an operator had stopped](recovery/rebuild-starts-a-stopped-vm.md)
- [A rebuild took labels back](recovery/a-rebuild-took-labels-back.md)
- [A rebuild took two stale replicas for a majority](recovery/rebuild-trusts-two-stale-replicas.md)
- [A rebuild undid commits while the members changed](recovery/a-rebuild-undid-commits-while-members-changed.md)
- [A recovered VM was not told of its copy](recovery/a-recovered-vm-was-not-told-of-its-copy.md)
- [A recovery could give up more than its dry run showed](recovery/recover-can-give-up-more-than-its-dry-run.md)
- [A replaced original took calls](recovery/a-replaced-original-took-calls.md)
- [A replaced original went on confirming over TCP](recovery/a-replaced-original-confirmed-over-tcp.md)
- [A restore failed on new machines](recovery/a-restore-failed-on-new-machines.md)
- [A restore reopened an original that had been replaced for good](recovery/a-restore-reopened-a-replaced-original.md)
- [A restored VM could not dial the address that it knew](recovery/a-restored-vm-lost-its-looked-up-addresses.md)
- [A restored VM waited for an outlet that it never had](recovery/restored-vm-waits-for-strange-outlets.md)
- [A resumed import kept a damaged page](recovery/resumed-import-keeps-damage.md)
- [A second copy was not told of the first](recovery/a-second-copy-was-not-told-of-the-first.md)
- [A second rebuild started a stopped VM](recovery/a-second-rebuild-started-a-stopped-vm.md)
- [A slow export left plain pages on the disk](recovery/slow-export-left-plain-pages.md)
- [After a restore, two VMs ran under one name](recovery/two-vms-of-one-name.md)
- [An emptied member started as new](recovery/an-emptied-member-started-as-new.md)
- [An export kept damage to itself](recovery/an-export-kept-damage-to-itself.md)
- [An import or an export exited 0 and was useless](recovery/import-and-export-that-do-nothing.md)
- [An import paid open swaps without being started](recovery/copy-pays-before-its-start.md)
- [An overtaken rebuild exited 0, and every VM stayed paused](recovery/overtaken-rebuild-succeeds.md)
- [Dropping a copy's memory ran its program](recovery/dropping-a-copys-memory-ran-it.md)
- [Dropping a recovered VM's memory ran its program](recovery/dropping-a-recovered-vms-memory-ran-it.md)
- [Given-up hosts went on paying by HTTPS](recovery/given-up-hosts-paid-by-https.md)
- [Hosts that were given up called another VM](recovery/given-up-hosts-called-another-vm.md)
- [Replicas that returned after a rebuild were ignored](recovery/returning-replicas-are-ignored.md)
- [stale-write blamed a host that had just rebooted](recovery/stale-write-blamed-a-rebooted-host.md)
- [Two lost etcd members of five could not be replaced](recovery/two-of-five-etcd-members-could-not-rejoin.md)

## The guest's kernel and services

- [`select` read past its sets](guests/select-read-past-its-sets.md)
- [A killed worker took its wake for a robust mutex with it](guests/a-killed-worker-took-its-wake-with-it.md)
- [A lock outlived its closed descriptor](guests/a-lock-outlived-its-closed-descriptor.md)
- [A mapped file kept its modification time](guests/a-mapped-file-kept-its-modification-time.md)
- [A retry without a key overtook its own close, and paid twice](guests/a-retry-overtook-its-close.md)
- [A signalfd reported a failed child as a success](guests/a-signalfd-reported-a-failed-child-as-a-success.md)
- [A switch of processes found the page table full](guests/a-switch-found-the-page-table-full.md)
- [A timer fired before its time of day](guests/a-timer-fired-before-its-time-of-day.md)
- [A timer forgot missed periods, and a new one lost its signal](guests/a-timer-forgot-periods-and-lost-its-signal.md)
- [A vast `munmap` removed the kernel](guests/a-vast-munmap-removed-the-kernel.md)
- [A worker's signal hung its master's `signalfd`](guests/a-workers-signal-hung-its-masters-signalfd.md)
- [A write to a file that another process mapped failed after it was made](guests/a-write-failed-after-it-was-made.md)
- [Closing a listener aborted a guest whose memory was full](guests/closing-a-listener-aborted-a-full-guest.md)
- [Closing a mapped file dropped its flock](guests/closing-a-mapped-file-dropped-its-flock.md)
- [Freeing many orphans took minutes](guests/freeing-many-orphans-took-minutes.md)
- [Freeing pages after a fork ended the VM](guests/freeing-pages-after-a-fork-ended-the-vm.md)
- [Lent frames stood in a mapping's way](guests/lent-frames-stood-in-a-mappings-way.md)
- [Loans had no bound](guests/loans-had-no-bound.md)
- [Memory that a fork copied never came back](guests/memory-that-a-fork-copied-never-came-back.md)
- [Memory that was freed in small pieces never came back](guests/memory-freed-in-small-pieces-never-came-back.md)
- [Reading a file into its own mapping lost stores](guests/reading-a-file-into-its-own-mapping-lost-stores.md)
- [sendmmsg sent only its first message](guests/sendmmsg-sent-only-its-first-message.md)
- [The monotonic clock counted a crash](guests/the-monotonic-clock-counted-a-crash.md)
- [`epoll` never woke a writer whose socket had been full](guests/epoll-never-woke-a-writer.md)
- [A `connect` that must not block stopped an event loop](guests/connect-blocked-an-event-loop.md)
- [A batch of requests waited for minutes](guests/a-batch-waited-for-minutes.md)
- [A busy thread took SIGTERM](guests/a-busy-thread-took-sigterm.md)
- [A child's limit on descriptors stopped all requests](guests/a-childs-limit-stopped-all-requests.md)
- [A closed standard stream ended guests](guests/a-closed-standard-stream-ended-guests.md)
- [A crashed worker's half response was kept](guests/a-crashed-workers-half-response-was-kept.md)
- [A fork that only read killed its VM](guests/a-fork-that-only-read-killed-its-vm.md)
- [A full kernel heap killed a Go program](guests/a-full-kernel-heap-killed-go.md)
- [A health check kept a batch waiting](guests/a-health-check-kept-a-batch-waiting.md)
- [A kill lost waiting swaps, and left robust mutexes locked](guests/a-kill-bypassed-the-kernel.md)
- [A killed worker took the next job](guests/a-killed-worker-took-the-next-job.md)
- [A large request blocked a service after a move](guests/a-large-request-blocked-a-moved-service.md)
- [A line break could forge a row of a table](guests/a-line-break-forged-a-row.md)
- [A listing skipped files that were being replaced](guests/a-listing-skipped-replaced-files.md)
- [A log that linked to /dev/stdout filled the disk](guests/links-to-devices.md)
- [A long stop makes a supervisor kill its worker](guests/a-long-stop-makes-a-supervisor-kill-its-worker.md)
- [A Node job that ended was run again](guests/node-aborts-at-exit.md)
- [A refused malloc unmapped the program's other memory](guests/a-refused-malloc-unmapped-other-memory.md)
- [A ring crawls beside a long request](guests/a-ring-crawls-beside-a-long-request.md)
- [A ring that is only slow gets 503](guests/a-slow-ring-gets-503.md)
- [A robust mutex in a file stayed locked for the next program](guests/robust-mutex-outlived-its-program.md)
- [A robust mutex never reported its dead owner](guests/robust-mutex-stays-locked.md)
- [A server completed a crashed script's response](guests/a-server-completed-a-crashed-scripts-response.md)
- [After a real reboot, a VM with threads never ran again](guests/turn-ends-before-the-boot.md)
- [After exec, a swap got 200 and was never made](guests/after-exec-a-swap-was-never-made.md)
- [All loopback addresses were one](guests/all-loopback-addresses-were-one.md)
- [An awaited request was still shut out](guests/an-awaited-request-is-still-shut-out.md)
- [An early response cut its request off](guests/an-early-response-cut-its-request-off.md)
- [An idle service was cut too often on a busy host](guests/an-idle-service-was-cut-too-often.md)
- [An import from 0.4.0 had no guard on memory](guests/an-import-from-0.4.0-had-no-guard.md)
- [An upgrade ended a service with dear requests](guests/an-upgrade-ended-a-service-with-dear-requests.md)
- [Busy VMs that called each other hung](guests/busy-vms-that-called-each-other-hung.md)
- [Calls that did not fit kept the disk's room](guests/calls-that-do-not-fit.md)
- [Calls that ended a guest, or half happened, at its limits](guests/last-ways-for-a-call-to-end-a-guest.md)
- [Dear requests amid cheap ones ended a service](guests/dear-requests-ended-a-service.md)
- [Deleted files did not fit twice](guests/deleted-files-did-not-fit-twice.md)
- [Deleted files kept their room](guests/deleted-files-kept-their-room.md)
- [Deleting a large or scattered file ended the program](guests/deleting-a-scattered-file.md)
- [File calls half happened when the kernel's memory ran out](guests/file-calls-short-of-memory.md)
- [Full pipes left the kernel no memory for the next request](guests/pipes-take-the-last-memory.md)
- [Garbage ended a service whose requests fitted](guests/garbage-ended-a-service.md)
- [Growing a mapped file killed the guest](guests/growing-a-mapped-file.md)
- [Handlers that slept before they allocated ended a service](guests/sleeping-handlers-ended-a-service.md)
- [Java took its children for dead](guests/java-took-its-children-for-dead.md)
- [Large calls that waited for room ended a service](guests/waiting-calls-ended-a-service.md)
- [Loans of places ended a service](guests/loans-ended-a-service.md)
- [Loans of places grew slow](guests/loans-of-places-grow-slow.md)
- [Locks in both VMs hung a ring](guests/locks-in-both-vms-hung-a-ring.md)
- [Long polls held up a service](guests/long-polls-held-up-a-service.md)
- [Long polls that had ended kept their places](guests/old-polls-vouched-for-ever.md)
- [Memory that ran out inside a system call lost waiting swaps](guests/memory-ran-out-inside-a-system-call.md)
- [mremap killed a program that fitted](guests/mremap-killed-a-program-that-fitted.md)
- [mremap of a private mapping showed zeros for the file](guests/mremap-shows-zeros.md)
- [Node's `process.memoryUsage()` threw](guests/node-could-not-read-its-memory.md)
- [Opening /dev/stdout ignored its flags](guests/dev-stdout-ignored-its-flags.md)
- [Ordinary programs and roots were refused](guests/ordinary-programs-refused.md)
- [Private mappings showed stale bytes](guests/private-mappings-showed-stale-bytes.md)
- [Repeats at a dead outlet kept their places](guests/repeats-at-a-dead-outlet-kept-their-places.md)
- [Responses that came together ended a service](guests/responses-that-came-together-ended-a-service.md)
- [Responses that were read late blocked further calls](guests/late-responses-blocked-calls.md)
- [sendfile cut a copy at 64 KiB](guests/sendfile-stops-early.md)
- [Sleeping handlers passed for long polls, and ended a service](guests/sleepers-passed-for-long-polls.md)
- [Sockets and set-ID bits ignored users](guests/sockets-and-set-id-bits-ignored-users.md)
- [Stores to a shared mapping were lost after a failed call](guests/stores-lost-after-a-failed-call.md)
- [Stuck swaps lifted a service's concurrency](guests/stuck-swaps-lifted-the-concurrency.md)
- [The kernel was loaded over a mapping](guests/the-kernel-was-loaded-over-a-mapping.md)
- [The monotonic clock leapt after a stop](guests/the-monotonic-clock-leapt-after-a-stop.md)
- [The monotonic clock went back to zero at a restart](guests/monotonic-clock-went-back-at-a-restart.md)
- [The request that others waited for was shut out](guests/awaited-request-was-shut-out.md)
- [There was no /dev/shm](guests/there-was-no-dev-shm.md)
- [Two flags were accepted and ignored](guests/two-flags-were-accepted-and-ignored.md)
- [Unread bodies blocked a call back](guests/unread-bodies-blocked-a-call-back.md)
- [Unread bodies pile up after a 202](guests/unread-bodies-pile-up-after-a-202.md)
- [Unread timers hung the whole VM](guests/unread-timers-hung-the-vm.md)
- [What a service had sent was dropped when it left](guests/service-leaves-early.md)

## Restarts, jobs and rollouts

- [A crash under a policy was not taken back](releases/a-crash-under-a-policy-was-not-taken-back.md)
- [A finished batch that listens ran again](releases/a-finished-batch-that-listens-ran-again.md)
- [A first run repeated or skipped a worker's batch](releases/a-first-run-repeated-or-skipped-a-workers-batch.md)
- [A forced end amid a transfer counted as clean](releases/a-forced-end-amid-a-transfer-counted-as-clean.md)
- [A listing forgot a paid batch](releases/a-listing-forgot-a-paid-batch.md)
- [A new release served under the old no-effect list](releases/a-new-release-served-under-the-old-no-effect-list.md)
- [A release could not call a VM of its own file](releases/a-release-could-not-call-a-vm-of-its-own-file.md)
- [A restart of 0.6.0 went back into a batch](releases/a-restart-of-060-went-back-into-a-batch.md)
- [A rollout cut the old programs' connections](releases/a-rollout-cut-the-old-programs-connections.md)
- [A VM that may dial was not rehearsed](releases/a-vm-that-may-dial-was-not-rehearsed.md)
- [A withdrawn run started on going back](releases/a-withdrawn-run-started-on-going-back.md)
- [An old disk lost its modes and kept its links](releases/an-old-disk-lost-its-modes-and-kept-its-links.md)
- [An old restart of a worker was made again](releases/an-old-restart-of-a-worker-was-made-again.md)
- [`keel apply` pruned beside a stopped guest](releases/apply-pruned-beside-a-stopped-guest.md)
- [`keel apply` waited for a stopped service](releases/apply-waited-for-a-stopped-service.md)
- [`vm start` exited with 0 although the new program had failed](releases/start-hid-a-failed-restart.md)
- [A busy service was refused a restart at a healthy bank](releases/busy-service-cannot-restart.md)
- [A computing service was ended before it booked a payment](releases/a-computing-service-was-ended-before-it-booked.md)
- [A copied batch returned with its root](releases/a-copied-batch-returned-with-its-root.md)
- [A copy from before the upgrade was made again](releases/a-copy-from-before-the-upgrade-was-made-again.md)
- [A copy that had been made was refused](releases/a-copy-that-was-made-was-refused.md)
- [A copy within its limit was refused](releases/a-copy-within-its-limit-was-refused.md)
- [A cut layer was filled with zeros](releases/a-cut-layer-was-filled-with-zeros.md)
- [A dropped name came back as a hard link](releases/a-dropped-name-came-back-as-a-hard-link.md)
- [A failed apply left two groups on different releases](releases/a-failed-apply-left-two-groups-apart.md)
- [A failed apply ran a finished job again](releases/apply-runs-a-finished-job-again.md)
- [A failed rehearsal passed if the old program wrote much meanwhile](releases/rehearsal-passed-on-a-lost-disk.md)
- [A going back that had nothing to do was not remembered](releases/going-back-was-not-remembered.md)
- [A job from before the upgrade ran again](releases/a-job-from-before-the-upgrade-ran-again.md)
- [A job that had been stopped still failed an apply](releases/a-stopped-job-still-failed-an-apply.md)
- [A job that handled SIGTERM and finished ran again](releases/job-that-handled-sigterm-ran-again.md)
- [A job that has waited for a request runs again](releases/a-job-that-waited-for-a-request-runs-again.md)
- [A job that never ran counted as run](releases/a-job-that-never-ran-counted-as-run.md)
- [A large error page passes for an answer](releases/a-large-error-page-passes-for-an-answer.md)
- [A large root could not be passed on](releases/a-large-root-could-not-be-passed-on.md)
- [A late apply acted on its old plan](releases/a-late-apply-acted-on-its-old-plan.md)
- [A mode, a secret or going back ran a job again](releases/a-mode-or-a-secret-ran-a-job-again.md)
- [A new file shortened the default grace](releases/a-new-file-shortened-the-default-grace.md)
- [A new image moved HOME](releases/a-new-image-moved-home.md)
- [A new root kept the old hard links](releases/a-new-root-kept-the-old-hard-links.md)
- [A new run of an undeclared job never ran](releases/a-new-run-of-an-undeclared-job-never-ran.md)
- [A new secret left workers down, and an earlier file was refused](releases/a-new-secret-left-workers-down.md)
- [A new time repeated a copy, and so did age](releases/a-new-time-repeated-a-copy.md)
- [A new time repeated a restart](releases/a-new-time-repeated-a-restart.md)
- [A program counted as up before it was loaded](releases/program-was-up-before-it-ran.md)
- [A program that its host held back counted as up](releases/held-program-counted-as-up.md)
- [A program was killed while it waited for an outlet](releases/a-silent-outlet-used-up-the-grace.md)
- [A quiet worker passes for a batch](releases/a-quiet-worker-passes-for-a-batch.md)
- [A read error dropped a deleted file](releases/a-read-error-dropped-a-deleted-file.md)
- [A refused file split a group](releases/a-refused-file-split-a-group.md)
- [A release that nothing had tried became the way back](releases/an-unprobed-release-became-the-way-back.md)
- [A renumbered user lost its home](releases/a-renumbered-user-lost-its-home.md)
- [A repeated apply passed a worker that was down](releases/a-repeated-apply-passed-a-worker-that-was-down.md)
- [A repeated apply pruned on an untried release](releases/repeated-apply-pruned-on-an-untried-release.md)
- [A restart beside a slow bank left payments out of the ledger](releases/restart-paid-behind-the-ledger.md)
- [A restart from before the upgrade was made again](releases/a-restart-from-before-the-upgrade-was-made-again.md)
- [A restart held back the call for which it was waiting](releases/a-restart-held-back-a-call-back.md)
- [A restart paid behind a Node service's ledger](releases/node-paid-behind-its-ledger.md)
- [A restart that changed nothing dropped the release before](releases/unchanged-restart-made-a-release.md)
- [A restart undid what a quiet program had written](releases/restart-undid-quiet-writes.md)
- [A restart's grace cut off the swaps of a program that had ended](releases/grace-cut-off-last-swaps.md)
- [A restart's reused `request` hid two settings](releases/a-reused-request-hid-two-settings.md)
- [A restored record revived a finished rollout](releases/a-restored-record-revived-a-rollout.md)
- [A rollout blamed a release for a silent HTTPS bank](releases/a-rollout-blamed-a-release-for-a-silent-callee.md)
- [A root parted the guest's hard link](releases/a-root-parted-the-guests-hard-link.md)
- [A root with a damaged header lost a file](releases/damaged-tar-header.md)
- [A rotated or emptied batch was paid twice](releases/rotated-batch-was-paid-twice.md)
- [A second apply made the bad release the way back](releases/two-applies-leave-the-bad-release.md)
- [A second restart, or a stop, left a VM with no program](releases/restart-left-no-program.md)
- [A second root brought an unlisted disk's batch back](releases/a-second-root-brought-an-unlisted-batch-back.md)
- [A server that polled for SIGTERM stayed down after a rollback](releases/server-that-polled-for-sigterm-stayed-down.md)
- [A service passed its rehearsal by making a swap](releases/swap-passed-a-rehearsal.md)
- [A service that retries was never quiet enough to restart](releases/a-service-that-retries-was-never-quiet.md)
- [A service that was stopped between two tries lost a payment](releases/a-stopped-service-lost-a-payment.md)
- [A slow bank kept a restart's grace from ending](releases/a-slow-bank-kept-a-grace-from-ending.md)
- [A sparse file lost its long name in a root](releases/a-sparse-file-lost-its-long-name.md)
- [A stopped service could not be restarted](releases/a-stopped-service-could-not-be-restarted.md)
- [A stopped service was ended before it booked a payment](releases/a-stopped-service-was-ended-before-it-booked.md)
- [A worker stayed down unreported, and a prompt job paid twice](releases/a-worker-stayed-down-unreported.md)
- [Alternating jobs never ran again](releases/alternating-jobs-never-ran-again.md)
- [An apply after a rollback paid twice, or replaced the guest's data](releases/apply-after-a-rollback.md)
- [An apply at its question pruned a VM that was declared later](releases/an-apply-at-its-question-pruned-a-later-vm.md)
- [An apply blamed a release for a slow bank, and a VM for an old crash](releases/apply-blames-the-wrong-thing.md)
- [An apply ended jobs that nobody had named](releases/apply-ended-jobs-that-nobody-had-named.md)
- [An apply exited with 0 and pruned beside a crashed VM](releases/apply-prunes-beside-a-dead-vm.md)
- [An apply overlooked a restart that waited for a start](releases/apply-overlooked-a-restart-that-waited.md)
- [An apply passed a bad release that no request had reached](releases/apply-passes-an-idle-bad-release.md)
- [An earlier root removed an unpaid batch](releases/an-earlier-root-removed-an-unpaid-batch.md)
- [An old client makes a worker of an old batch](releases/an-old-client-makes-a-worker-of-an-old-batch.md)
- [An overtaken apply could still land one change](releases/an-overtaken-apply-landed-one-change.md)
- [An unchanged root brought back a batch that was paid](releases/unchanged-root-brings-back-a-paid-batch.md)
- [An unknown entry spoilt an index](releases/an-unknown-entry-spoilt-an-index.md)
- [An unlisted disk gained and lost batches](releases/an-unlisted-disk-gained-and-lost-batches.md)
- [An upgrade began a batch again](releases/an-upgrade-began-a-batch-again.md)
- [An upgrade moved HOME, and ran a job again](releases/an-upgrade-moved-home-and-ran-a-job-again.md)
- [Another program's client made a worker of a batch](releases/another-programs-client-made-a-worker-of-a-batch.md)
- [Apply waited for the restart that it should end](releases/apply-waited-for-the-restart-that-it-should-end.md)
- [Applying an earlier partial root undid the release after it](releases/partial-root-undoes-another.md)
- [Arguments near their limit made every restart by policy fail](releases/full-arguments-broke-the-policy.md)
- [Calls that a restart held after SIGTERM were paid behind the books](releases/held-calls-were-paid-after-sigterm.md)
- [Going back cut the declared grace short](releases/going-back-cut-the-grace-short.md)
- [Going back did not return an overwritten ledger](releases/going-back-keeps-the-overwritten-ledger.md)
- [Going back ended a healthy program, and only then was held](releases/going-back-ended-a-program-before-it-was-held.md)
- [Going back kept a file that was only opened](releases/going-back-kept-an-opened-file.md)
- [Going back kept an added file that was only opened](releases/going-back-kept-an-added-file.md)
- [Going back makes a worker of a batch](releases/going-back-makes-a-worker-of-a-batch.md)
- [In a failover, a restart read its program from the operator's machine](releases/restart-read-a-local-file.md)
- [In mid-upgrade, apply made a job of a server](releases/in-mid-upgrade-apply-made-a-job-of-a-server.md)
- [Jobs from before the upgrade ran again](releases/jobs-from-before-the-upgrade-ran-again.md)
- [One retry blocked a service's restarts for ever](releases/one-retry-blocked-restarts.md)
- [Roots and copies lost times](releases/roots-and-copies-lost-times.md)
- [Small roots cost a host gigabytes, or its commands a minute](releases/roots-that-cost-the-host.md)
- [Strangers paid before the client authority was set](releases/strangers-paid-before-the-client-authority-was-set.md)
- [The old file could not take back an interrupted overwrite](releases/an-overwrite-kept-the-old-file-from-going-back.md)
- [The upgrade refused ordinary work, or restarted a VM for nothing](releases/the-upgrade-refused-ordinary-work.md)
- [Three kills passed by the declaration](releases/three-kills-passed-by-the-declaration.md)

## Operators' commands

- [`keel doctor` called outlets the same that differed in `http2`](operations/doctor-missed-an-outlets-transport.md)
- [`ok-to-stop` overlooked a primary's open call](operations/ok-to-stop-overlooked-a-primarys-call.md)
- [A command waits at a host that is cut off](operations/a-command-waited-at-a-cut-off-host.md)
- [A move made a stuck payment look new, and one error look like a failing service](operations/a-move-reset-ages-and-tallies.md)
- [A reload failed a host's VMs over](operations/a-reload-failed-a-hosts-vms-over.md)
- [`--yes=false` deleted](operations/yes-false-deleted.md)
- [`drain` and `ok-to-stop` overlooked a VM without a record](operations/ok-to-stop-overlooks-a-vm-without-a-record.md)
- [`ok-to-stop` ignored a joining host](operations/ok-to-stop-ignored-a-joining-host.md)
- [`vm set` exited with 4 after a change](operations/vm-set-exited-4-after-a-change.md)
- [A blocked standard error kept keeld from ending](operations/blocked-standard-error-kept-keeld-alive.md)
- [A change that had been answered was made again](operations/an-answered-change-was-made-again.md)
- [A closed terminal kept a host uncordoned](operations/a-closed-terminal-kept-a-host-uncordoned.md)
- [A confirmed stop was never obeyed](operations/a-confirmed-stop-was-never-obeyed.md)
- [A daemon with no descriptors left died](operations/a-daemon-without-descriptors-died.md)
- [A delete that worked ended in doubt](operations/a-delete-that-worked-ended-in-doubt.md)
- [A drain that had timed out landed after an uncordon](operations/a-timed-out-drain-landed-after-an-uncordon.md)
- [A drain waited for ever beside a restart that could not go on](operations/drain-waited-for-a-parked-restart.md)
- [A drill and a finished job paged the operator](operations/a-drill-and-a-finished-job-paged.md)
- [A former primary vouched for a delete](operations/a-former-primary-vouched-for-a-delete.md)
- [A host took silence for a pause](operations/silence-was-taken-for-a-pause.md)
- [A host without the record skipped the guard of a delete](operations/a-host-without-the-record-skipped-the-guard-of-a-delete.md)
- [A late change undid later ones](operations/a-late-change-undid-later-ones.md)
- [A lost disk raised no alert](operations/no-alert-for-a-lost-disk.md)
- [A Python client's change landed after later ones](operations/a-python-change-landed-after-later-ones.md)
- [A renewal overwrote the hosts' settings](operations/a-renewal-overwrote-the-hosts-settings.md)
- [A repeated change was answered wrongly](operations/a-repeated-change-was-answered-wrongly.md)
- [A restart deleted committed console text](operations/a-restart-deleted-console-text.md)
- [A restart ended a cordon](operations/a-restart-ended-a-cordon.md)
- [A restart ended a removal](operations/a-restart-ended-a-removal.md)
- [A restore's last block failed for a VM that makes calls](operations/a-restores-last-block-lacked-calls.md)
- [A slow create landed after a delete](operations/a-slow-create-lands-after-a-delete.md)
- [A stop cuts the wait for calls short](operations/a-stop-cuts-the-wait-for-calls-short.md)
- [A stopped VM was deleted with its swaps while the bank hung](operations/a-stopped-vm-was-deleted-with-its-swaps.md)
- [A timed-out start could land after a stop](operations/a-timed-out-start-could-land-after-a-stop.md)
- [A trace forgot its swaps at a crash](operations/a-trace-forgot-its-swaps.md)
- [A trace missed the keys of a hostname that had moved](operations/a-trace-missed-the-keys-of-a-hostname-that-had-moved.md)
- [A trace showed another request's payment](operations/a-trace-showed-anothers-payment.md)
- [A waiting drain undid an uncordon](operations/a-waiting-drain-undid-an-uncordon.md)
- [Advice to delete a VM left out its option](operations/advice-to-delete-left-out-its-option.md)
- [Alerts paged for one refused dial, and for a finished job](operations/alerts-paged-for-nothing.md)
- [An empty `--profile` gives way to its variable](operations/an-empty-profile-gives-way-to-its-variable.md)
- [An exiting host undid `site lost`](operations/an-exiting-host-undid-site-lost.md)
- [Commands stayed at a backup that was cut from the primary](operations/commands-stayed-at-a-cut-off-backup.md)
- [Commands stayed with a cut-off host](operations/commands-stayed-with-a-cut-off-host.md)
- [Commands waited on a host that was cut from the primary](operations/commands-waited-on-a-host-cut-from-the-primary.md)
- [Encrypting a machine uncordoned it](operations/encrypting-a-machine-uncordons-it.md)
- [Lost output passed for success](operations/lost-output-passed-for-success.md)
- [Nobody was paged when all of a VM's hosts were down](operations/nobody-was-paged-for-dead-hosts.md)
- [One of two etcd members that rejoined at once never came up](operations/two-members-rejoined-at-once.md)
- [One SIGTERM to the process group counted as two](operations/one-sigterm-counted-as-two.md)
- [Running sites were called down](operations/a-complaining-site-was-called-down.md)
- [The installed manual had broken links](operations/the-installed-manual-had-broken-links.md)
- [The tests needed a program that nothing installed](operations/the-tests-needed-faketime.md)
- [Two hosts that were cut off hid a VM's state](operations/two-cut-off-hosts-hid-a-vms-state.md)

## Certificates, secrets and the audit trail

- [A gate whose own certificate was revoked learnt no more](security/gate-shut-itself-out.md)
- [A host that returned served a revoked certificate](security/returning-host-serves-the-revoked.md)
- [A host went on showing its old certificate, and took another host's](security/old-ticket-after-reload.md)
- [A key was bound to the wrong things](security/a-key-was-bound-to-the-wrong-things.md)
- [A late revocation covered the new certificate](security/a-late-revocation-covered-the-new-certificate.md)
- [A member's revoked key worked at the peer ports](security/a-members-revoked-key-worked-at-the-peer-ports.md)
- [A proxy's headers were misjudged](security/a-proxys-headers-were-misjudged.md)
- [A repair's copy outvoted the sound audit file](security/a-repair-outvoted-the-sound-audit-file.md)
- [A restore to an earlier time dropped a hostname's client authority](security/a-restore-dropped-a-client-authority.md)
- [A revocation trusted a silent older host](security/a-revocation-trusted-a-silent-older-host.md)
- [A revoked certificate paid again after a restore from backups](security/a-restore-forgot-revocations.md)
- [A revoked host's key worked at etcd and the bank](security/revoked-keys-at-etcd-and-the-bank.md)
- [A revoked payment was made as a cut healed](security/a-revoked-payment-was-made-as-a-cut-healed.md)
- [A VM that was made anew lost its hostname's client CA](security/a-recreated-vm-lost-its-client-ca.md)
- [An old bank takes a revoked key](security/an-old-bank-takes-a-revoked-key.md)
- [An older primary paid for a revoked client](security/an-older-primary-paid-for-a-revoked-client.md)
- [An outlet's certificate could expire with no alert](security/an-outlets-certificate-expired-unannounced.md)
- [An outlet's intermediate authority was not trusted](security/an-intermediate-authority-was-not-trusted.md)
- [An upgraded cluster had no gates, and nothing said so](security/upgraded-cluster-had-no-gates.md)
- [Clients shut a gateway out](security/clients-shut-a-gateway-out.md)
- [Encrypting a machine hid its etcd member and audit trail](security/encrypting-a-machine-hid-its-etcd-member.md)
- [Expired certificates could not be renewed](security/expired-certificates-could-not-be-renewed.md)
- [Exposing a VM again dropped its client CA](security/exposing-again-dropped-the-client-ca.md)
- [Exposing again during an upgrade dropped the client CA](security/exposing-again-during-an-upgrade-dropped-the-client-ca.md)
- [Handshakes go newest first](security/handshakes-newest-first.md)
- [Many hostnames stalled every host](security/many-hostnames-stalled-every-host.md)
- [Many secrets stalled a host](security/many-secrets-stalled-a-host.md)
- [Nothing warned of the gateway's expiring certificate](security/the-gateways-certificate-expired-unannounced.md)
- [One damaged copy of the audit trail hid actions](security/a-damaged-copy-hid-audited-actions.md)
- [Repair spread a damaged copy of the audit trail](security/repair-spread-a-damaged-copy-of-the-trail.md)
- [Repeating a replacement of the authority cut the hosts off](security/repeating-a-replacement-of-the-authority-cut-hosts-off.md)
- [Repeats of one key stalled a host](security/repeats-of-one-key-stalled-a-host.md)
- [Replacing the authority needed the key that had just been revoked](security/replacing-the-authority-needed-the-revoked-key.md)
- [Retired hosts took the audit trail with them](security/retired-hosts-took-audit-lines.md)
- [Secrets outlived their release, and showed in two places](security/secrets-outlived-their-release.md)
- [Secrets were hidden after the text had been cut](security/secrets-were-hidden-after-the-cut.md)
- [The audit trail missed a reading of a console](security/a-reading-hid-behind-a-refused-one.md)
- [The audit trail omitted early refusals, and cut values](security/audit-trail-omitted-early-refusals.md)
- [The third new authority replaced nothing](security/the-third-new-authority-replaced-nothing.md)

## Upgrades and mixed versions

- [A cluster at level 7 imported keys of level 8](upgrades/a-cluster-at-level-7-imported-keys-of-level-8.md)
- [A host of 0.2.0 ran a program on the wrong files](upgrades/old-host-ran-mixed-files.md)
- [A host of 0.3.0 misses a commit that two disks have lost](upgrades/an-older-host-misses-a-lost-commit.md)
- [A host of 0.7.0 called an unsent payment `already-made`](upgrades/an-old-host-called-an-unsent-payment-made.md)
- [A kernel of 0.2.0 answers 200 for a swap that was not made](upgrades/old-kernel-vouches-for-another-swap.md)
- [A name that an old release retired paid again](upgrades/a-name-that-an-old-release-retired-paid-again.md)
- [A rolling upgrade went on after a failure](upgrades/a-rolling-upgrade-went-on-after-a-failure.md)
- [A stopped VM lacked the mark of an old kernel](upgrades/a-stopped-vm-lacks-the-old-kernel-mark.md)
- [After going back to 0.3.0, etcd could not start](upgrades/going-back-left-etcd-unable-to-start.md)
- [An export with releases was imported below their level](upgrades/export-imported-below-its-level.md)
- [An older host said that no force was needed](upgrades/an-older-host-said-that-no-force-was-needed.md)
- [An older survivor said that no force was needed](upgrades/an-older-survivor-said-that-no-force-was-needed.md)
- [Below level 5, one restart started its program twice](upgrades/restart-ran-twice-below-level-5.md)
- [In mid-upgrade a reconciler got the owed list in pages, and credited twice](upgrades/an-old-host-paged-the-owed-list.md)
- [Records of calls that 0.5.0 wrote were misread](upgrades/old-records-of-calls-had-no-effect-field.md)
- [The runbook's upgrade left the operator's command behind](upgrades/old-command-after-the-upgrade.md)

## Calls to HTTPS services and other VMs

- [A 201 that curl reads was resent for hours, or put in doubt](calls/a-201-that-curl-reads-was-unreadable.md)
- [A 201's Location led nowhere, and a read with a large head never ended](calls/two-responses-were-of-no-use.md)
- [A 401 to `X-ApiKeyId` was resent for hours](calls/a-401-to-a-keys-id-was-resent.md)
- [A bank that fails resumed handshakes was never reached again](calls/a-bank-that-fails-resumption-was-never-reached.md)
- [A bank's return woke all waiting calls at once](calls/a-banks-return-woke-all-calls-at-once.md)
- [A call that was resolved before a crash returned as in doubt](calls/a-resolved-call-returned-as-in-doubt.md)
- [A callee that was recovered by force said that a call never ran](calls/a-recovered-callee-said-not-sent.md)
- [A crash silenced a payer without keys for 5 s](calls/a-crash-silenced-a-payer-without-keys.md)
- [A cut response passed as whole over HTTP/2](calls/a-cut-response-passed-as-whole-over-http2.md)
- [A declined payment was later called `already-made`](calls/a-declined-payment-was-called-already-made.md)
- [A failover showed the guest an OAuth token](calls/a-failover-showed-the-guest-a-token.md)
- [A fatal TLS alert passed a cut response as whole](calls/a-fatal-alert-ended-a-body.md)
- [A given-up call still waited at the called VM, and ran twice](calls/a-given-up-call-still-waited-at-its-callee.md)
- [A judge did not know `response-gone`](calls/a-judge-did-not-know-response-gone.md)
- [A key that was owed again kept its first expiry](calls/a-key-that-was-owed-again-expired-early.md)
- [A login cookie was taken for a balancer's](calls/a-login-cookie-was-taken-for-a-balancers.md)
- [A retry with a working token got the old token's 401](calls/a-new-token-got-the-old-tokens-401.md)
- [A rewritten `Location` showed a credential](calls/a-rewritten-location-showed-a-credential.md)
- [A second key header hid the program's key](calls/a-second-key-header-hid-the-programs-key.md)
- [A stream that a proxy had refused was paid twice](calls/a-refused-stream-was-taken-as-proof.md)
- [An outlet stayed at an address that answered 503](calls/an-outlet-stayed-at-a-failing-address.md)
- [An owed call's key expired, and its fetch paid again](calls/an-owed-calls-key-expired.md)
- [An upload ended after its key had expired](calls/an-upload-ended-after-its-key.md)
- [Calls waited on after an outage, and a failover forgot Retry-After](calls/calls-waited-on-after-an-outage.md)
- [`not-sent` was taken for calls that had run](calls/not-sent-was-taken-without-proof.md)
- [A 201 was forgotten if its response stalled](calls/a-stalled-201-was-forgotten.md)
- [A 302 that was cut short allows not-sent](calls/a-cut-302-allows-not-sent.md)
- [A 303 after a payment ended as the kernel's 404](calls/a-redirect-ended-as-a-404.md)
- [A busy service had all its calls refused](calls/a-busy-service-had-all-calls-refused.md)
- [A call in doubt left the owed list unread](calls/a-call-in-doubt-left-the-owed-list.md)
- [A call on the owed list lost its key](calls/an-owed-call-lost-its-key.md)
- [A called VM's 4xx freed its key](calls/a-called-vms-4xx-freed-its-key.md)
- [A client that followed a 307 got 422](calls/a-followed-redirect-got-422.md)
- [A held retry outlived its key](calls/a-held-retry-outlived-its-key.md)
- [A key was forgotten after 1,024 later calls](calls/a-key-was-forgotten-after-1024-calls.md)
- [A move forgot that calls go one at a time](calls/a-move-forgot-the-pause-after-a-5xx.md)
- [A paid call was listed only by its refused try](calls/a-read-entry-showed-the-refused-try.md)
- [A proxy's 5xx freed a payment's key](calls/a-proxys-5xx-freed-the-key.md)
- [A quoted credential reached the guest](calls/a-quoted-credential-reached-the-guest.md)
- [A refusal's id acknowledged its paid retry](calls/a-refusals-id-acknowledged-its-paid-retry.md)
- [A response that was cut off passed as whole](calls/a-cut-response-passed-as-whole.md)
- [A retry got a copy of an old refusal](calls/a-retry-got-an-old-refusal.md)
- [A revoked certificate left calls in doubt](calls/a-revoked-certificate-left-calls-in-doubt.md)
- [A second use of a key erased the first](calls/a-second-use-erased-a-key.md)
- [A slow bank lifted a service's concurrency](calls/a-slow-bank-lifted-the-concurrency.md)
- [A suspended host's clock made an expired key look young](calls/a-suspended-clock-made-a-key-young.md)
- [An equal retry got 422 after `varying_headers` had changed](calls/an-equal-retry-got-422-after-a-change-of-terms.md)
- [An outlet's new kind stranded its calls](calls/an-outlets-new-kind-stranded-calls.md)
- [Another account's payment got the first one's 200](calls/another-accounts-call-got-a-200.md)
- [Call numbers would wrap around after 168 rebuilds of etcd](calls/call-numbers-wrapped-around.md)
- [Calls ended in doubt needlessly](calls/calls-ended-in-doubt-needlessly.md)
- [Keel's own key was no UUID](calls/keels-key-was-no-uuid.md)
- [One `Retry-After` held a call until its key's deadline](calls/one-retry-after-held-a-call-for-a-day.md)
- [Placement did not count the tables of calls](calls/placement-did-not-count-the-tables.md)
- [Real token servers stopped payments](calls/real-token-servers-stopped-payments.md)
- [The fetch of a listed refusal made the payment](calls/the-fetch-of-a-refusal-made-the-payment.md)
- [The owed list kept a call's old outcome](calls/the-owed-list-kept-old-outcomes.md)
- [The retry of a paid key got `not-sent`](calls/a-paid-key-was-called-not-sent.md)
- [Unread responses were dropped](calls/unread-responses-were-dropped.md)
- [Uploads at a silent outlet held up another](calls/uploads-at-a-silent-outlet-held-up-another.md)
- [What failed only over HTTP/2 was resent over it for hours](calls/what-failed-over-http2-was-resent-over-it.md)

## Backups

- [A bare mount point that 0.6.0 had written into passed as the store](backups/an-old-bare-folder-passed-as-the-store.md)
- [A VM came back after its renamed copy had been deleted](backups/a-renamed-copy-did-not-end-its-original.md)
- [`backup base` returned with no new base](backups/base-returned-with-no-base.md)
- [`prune --deleted` kept the original of a lost cluster for ever](backups/prune-kept-the-original-of-a-lost-cluster.md)
- [`prune` dropped a VM that had come back](backups/prune-dropped-a-vm-that-came-back.md)
- [`prune` said "dropped" while every byte stayed](backups/prune-said-dropped-of-versions-that-stayed.md)
- [`verify` checked another store](backups/verify-checked-another-store.md)
- [A clock that was a little fast misdated objects](backups/a-clock-a-little-fast-misdated-objects.md)
- [A damaged newest object left no advice](backups/a-damaged-newest-object-left-no-advice.md)
- [A host started without its share](backups/a-host-started-without-its-share.md)
- [A name meant the wrong VM](backups/a-name-meant-the-wrong-vm.md)
- [A rebuild of the lease store ended backups in silence](backups/a-rebuild-ended-backups.md)
- [A restart of every host hid the lag](backups/a-restart-of-every-host-hid-the-lag.md)
- [A restore had stale labels and hostnames](backups/a-restore-had-stale-labels-and-hostnames.md)
- [A restore of a restored VM did nothing](backups/a-restore-of-a-restored-vm-did-nothing.md)
- [A restore of a restored VM to a checkpoint did nothing](backups/a-restore-to-a-checkpoint-did-nothing.md)
- [A restore of many had a deleted VM, or lacked a real one](backups/a-restore-of-many-had-the-wrong-vms.md)
- [A restore took the history that a recovery had given up](backups/a-restore-took-the-history-that-was-given-up.md)
- [A sender that was cut off undid a deletion](backups/a-cut-off-sender-undid-a-deletion.md)
- [A slow clock dropped history while another host was down](backups/a-slow-clock-won-while-a-host-was-down.md)
- [A store below a mount point had no guard](backups/a-store-below-a-mount-point-had-no-guard.md)
- [A VM began before it was made](backups/a-vm-began-before-it-was-made.md)
- [A wrong clock dropped history, and hid the lag](backups/a-wrong-clock-dropped-history.md)
- [An abandoned copy hid its living original's backups](backups/an-abandoned-copy-hid-its-original.md)
- [Deleting an unused copy marked its original's backups as deleted](backups/a-deleted-copy-ended-its-originals-backups.md)
- [Deleting held copies moved their original's time of deletion](backups/held-copies-moved-a-deletion.md)
- [Hosts believed the store](backups/hosts-believed-the-store.md)
- [Late checkpoints undid a deletion](backups/late-checkpoints-undid-a-deletion.md)
- [Passing errors failed restores and bases, and a stalled sender stayed too long](backups/passing-errors-and-a-stalled-sender.md)
- [The runbook's export and import ended a VM's backups](backups/an-imported-heir-had-no-backups.md)
- [Two clocks had no third](backups/two-clocks-had-no-third.md)
- [Two lost disks called for a base](backups/two-lost-disks-called-for-a-base.md)

## TCP connections

- [`keel connect` died at a failover if its output was closed](connections/a-tunnel-died-of-its-closed-output.md)
- [`TCP_USER_TIMEOUT` was ignored](connections/a-users-tcp-timeout-was-ignored.md)
- [A blind sender could abort a connection in 2^19 guesses](connections/a-blind-sender-could-abort-a-connection.md)
- [A blocking send failed when memory was short](connections/a-blocking-send-failed-for-memory.md)
- [A burst of new connections was reset, or left hanging](connections/a-burst-of-clients-was-reset-or-left-hanging.md)
- [A close dropped the payment that was just written](connections/a-close-dropped-what-was-just-written.md)
- [A failed rollout ended a tunnel for good](connections/a-failed-rollout-ended-a-tunnel.md)
- [A former next hop replayed old payments](connections/a-former-next-hop-replayed-old-payments.md)
- [A job whose stream never ended counted as finished](connections/a-stream-whose-end-was-lost-ended-clean.md)
- [A killed tunnel left the guest waiting for ever](connections/a-dead-tunnel-left-the-guest-waiting.md)
- [A payment that an abort had cancelled arrived later](connections/an-aborted-payment-arrived-later.md)
- [A ready host passed no packet](connections/a-ready-host-passed-no-packet.md)
- [A removed name's stand-in could lead to another bank](connections/a-stand-in-could-lead-to-another-bank.md)
- [A restart during the drain forgave a loss](connections/a-restart-during-the-drain-forgave-a-loss.md)
- [A service that wrote only inside its requests was called stray](connections/a-write-inside-a-request-was-called-stray.md)
- [A tunnel dropped bytes that it had acknowledged, when its local peer reset](connections/a-tunnel-dropped-acknowledged-bytes-at-a-reset.md)
- [A VM took the loopback address for its own](connections/a-vm-took-loopback-for-its-address.md)
- [An end that was lost beyond a tunnel counted as clean](connections/an-end-that-was-lost-beyond-a-tunnel-was-clean.md)
- [An urgent byte became part of the payment](connections/an-urgent-byte-joined-the-stream.md)
- [By a tunnel, a job that paid a closed bank ended clean](connections/a-tunnel-acknowledged-what-it-could-not-deliver.md)
- [Healthy connections ended or stalled](connections/healthy-connections-ended-or-stalled.md)
- [Hosts dropped what came before an abort](connections/hosts-dropped-what-came-before-an-abort.md)
- [Packets kept leaving by a next hop that had lost its uplink](connections/packets-kept-leaving-by-a-dead-next-hop.md)
- [Removing one rule cut a tunnel's other connections, and removing the last reset no peer](connections/removing-a-rule-cut-too-much-or-too-little.md)
- [Socket options were accepted and ignored, so kernel TLS sent payments in the clear](connections/kernel-tls-sent-payments-in-the-clear.md)
- [Stuck readers slowed a VM's other connections to a crawl](connections/stuck-readers-slowed-other-connections.md)
- [The 65th tunnel was welcomed and carried nothing](connections/the-65th-tunnel-carried-nothing.md)
- [Two open loopback connections got the same port](connections/two-open-connections-got-the-same-port.md)
