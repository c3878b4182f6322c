# Prometheus alert rules for hosts that are scraped under the job name "keel".
groups:
  - name: keel
    rules:
      - alert: KeelVmHalted
        expr: keel_vms{state="halted"} > 0
        labels: {severity: page}
        annotations:
          summary: "A VM on {{ $labels.instance }} stopped rather than lose or repeat an instruction. See `keel status`."
      - alert: KeelVmPaused
        expr: keel_vms{state="paused"} > 0 or keel_replicas_waiting > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "A VM with a replica on {{ $labels.instance }} lacks a quorum, and cannot run. See `keel status`."
      - alert: KeelVmHostsDown
        expr: max(max_over_time(keel_vms_hosts_down[15s])) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} VMs cannot run, since none of their hosts answers. See `keel status`."
      - alert: KeelClusterDown
        expr: absent(keel_ready == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No host is up and ready, or Prometheus can reach none."
      - alert: KeelServiceFailing
        expr: keel_vms_failing > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "An HTTP service on {{ $labels.instance }} answers most requests with an error. See `keel status`."
      - alert: KeelSwapsOwed
        expr: keel_vms_owed > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A program on {{ $labels.instance }} ended without the outcomes of some swaps. See `keel status` and `keel vm swaps`."
      - alert: KeelBackupBehind
        expr: keel_backup_lag_seconds > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The backup of a VM on {{ $labels.instance }} is {{ $value }} s behind. See `keel status`."
      - alert: KeelBackupMissing
        expr: keel_backup_first_wait_seconds > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A VM on {{ $labels.instance }} is chosen for backups, and has none yet. See `keel status`."
      - alert: KeelBackupNotConfigured
        expr: keel_backup_configured == 0 and on () max(keel_backup_configured) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks the table [backup] that other hosts have, so its VMs are not backed up."
      - alert: KeelTunDeviceFailing
        expr: keel_tun_device_failing > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} drops the packets of VMs that have addresses. See `keel doctor` there."
      - alert: KeelKeysFull
        expr: keel_vms_keys_full > 0
        labels: {severity: page}
        annotations:
          summary: "A VM on {{ $labels.instance }} refuses requests with new idempotency keys. See `keel status` and `keel vm grow --key-room`."
      - alert: KeelCallsInDoubt
        expr: keel_calls_in_doubt > 0 or keel_vms_held_for_calls > 0
        labels: {severity: page}
        annotations:
          summary: "A VM on {{ $labels.instance }} has calls whose outcome only an operator can find out. See `keel status` and `keel vm calls`."
      - alert: KeelCallStuck
        expr: keel_oldest_call_seconds > 15
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A VM on {{ $labels.instance }} has a payment that stays open. See `keel status` and `keel vm calls`."
      - alert: KeelVmExited
        expr: keel_vms{state="exited"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A guest on {{ $labels.instance }} has exited or crashed. See `keel status` and `keel vm logs`."
      - alert: KeelVmStuckStarting
        expr: keel_vms{state="starting"} > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A VM on {{ $labels.instance }} has been starting for five minutes. `keel status` says why."
      - alert: KeelVmAwaitsHost
        expr: keel_replicas_awaiting_hosts > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "VMs on {{ $labels.instance }} wait for a host. `keel status` names it: start it, or run `keel host lost`."
      - alert: KeelReplicasUnexplained
        expr: max(max_over_time(keel_vms_unexplained[1m])) > 0
        labels: {severity: page}
        annotations:
          summary: "The lease store has no record of {{ $value }} VMs whose replicas exist. See `keel status`."
      - alert: KeelLeaseStoreNeedsRebuild
        expr: max(keel_lease_store_needs_rebuild) > 0
        labels: {severity: page}
        annotations:
          summary: "The lease store went back or was emptied. No VM can fail over until `keel lease-store rebuild`."
      - alert: KeelVmUnprotected
        expr: keel_vms_unprotected > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} VMs on {{ $labels.instance }} lack three current replicas, and repair has not finished."
      - alert: KeelLeaseStoreDown
        expr: max(keel_lease_store_ok) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No host can use the lease store. Running VMs go on, but none can fail over."
      - alert: KeelLeaseStoreMemberDown
        expr: min(keel_lease_store_members_down) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} of etcd's members are silent or have a fault. Without a majority of them, no VM can fail over. See `keel status`."
      - alert: KeelLeaseStoreAlarm
        expr: max(keel_lease_store_alarm) > 0
        labels: {severity: page}
        annotations:
          summary: "etcd is out of space or corrupt, and refuses writes, so VMs may be unable to fail over. See `etcdctl alarm list`."
      - alert: KeelOutletFailing
        expr: keel_vms_output_waiting > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Output from {{ $labels.instance }} keeps failing to reach the external service. See `keel status`."
      - alert: KeelHostDown
        expr: up{job="keel"} == 0 or keel_ready == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, or does not vote. Its /readyz says why."
      - alert: KeelFailover
        expr: increase(keel_failovers_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} took VMs over from a silent host. See `keel events`."
      - alert: KeelDamageFound
        expr: time() - max_over_time(keel_damage_timestamp_seconds[1h]) < 3600
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} failed, or lost or damaged data ({{ $labels.kind }})."
      - alert: KeelDiskFilling
        expr: keel_disk_free_bytes < 10 * 2^30
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B left for replicas."
      - alert: KeelCommitsSlow
        expr: histogram_quantile(0.99, rate(keel_commit_seconds_bucket[5m])) > 0.025
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Commits from {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99. Run `keel doctor`."
      - alert: KeelInboxFull
        expr: rate(keel_inbox_errors_total{code="busy"}[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is turning requests away because an inbox is full."
      - alert: KeelCertificateExpiring
        expr: keel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, of its gateway or of its authority expires in {{ $value | humanizeDuration }}."
      - alert: KeelPeerCertificateExpiring
        expr: min by (subject) (keel_peer_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate {{ $labels.subject }}, or its authority, expires in {{ $value | humanizeDuration }}."
