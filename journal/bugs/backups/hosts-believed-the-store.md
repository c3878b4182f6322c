# Hosts believed the store

Found by a tester (a model), with `backups-go-into-a-bare-mount-point` and `s3-error-with-status-200-counts-as-stored`.

**How it showed.** A share was unmounted for 10 s, or a bucket put an error under the status 200. The lag stayed 0, and no later instant could be restored.

**Cause.** A sender took any write that did not fail for stored, and looked for its parent only after a failure. A new sender went on from the newest name, whatever lay behind it.

**Fix.** After each write a sender confirms that the store lists the object and its parent. It repeats the write if the first is missing, and sends a base if the second is. It confirms an idle VM's last object too, and a new sender follows the names back to the base.
A primary looks for the first object of each sender and base in its own store, which shows a host that booted without its share. A folder that has been a mount point is refused while it is not. An `Error` body is an error under any status.

**Cost.** One listing for each object, and one a minute for each idle VM in a bucket. A new sender lists back to the base, 1,000 names a request. Hosts must restart if a share becomes a plain folder for good.

**Not chosen.** A file that names the store would make an emptied store need a manual step, and hosts may not read a bucket. Looking only before a write misses a share that goes between the two.

**Test.** `test_nothing_goes_into_the_bare_folder_of_a_share_that_is_unmounted`, `test_a_write_that_gets_an_error_under_status_200_is_repeated`, and in `backup_test` `RepeatsAnObjectThatTheStoreConfirmedAndDropped`, `NeverGoesOnFromAChainWithAHole` and `ReportsASenderWithAnotherStore...`.
