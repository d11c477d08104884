# Each plant is one scrape job. These rules expect it to be named fabric.
groups:
  - name: fabric
    rules:
      - alert: FabricProcessDown
        expr: up{job="fabric"} == 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Read the process's log, and start it again."
      - alert: FabricNotScraped
        expr: absent(up{job="fabric"} == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No process of the plant answers, so no other alert can be trusted."
          description: "Check the plant, and the scrape job named fabric."
      - alert: FabricNoQuorum
        expr: >-
          max by (job) (fabric_status_confirmed) == 0
          or (max by (job) (up{job="fabric"}) == 1 unless on (job) fabric_status_confirmed)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No replica can confirm the plant's state, so takes are refused."
          description: "Bring back a majority of the replicas."
      # Every take is pending for a moment, so some destinations always are while takes keep firing.
      - alert: FabricOutputsNotLive
        expr: >-
          max by (job, status) (fabric_status_destinations{status=~"marked|stale|pending"}
          and on (job, instance) fabric_status_confirmed == 1) > 0
          unless (max by (job, status) (fabric_status_destinations{status="pending"})
          and on (job) increase(fabric_takes_fired[15s]) > 0)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} destinations are {{ $labels.status }}."
          description: "Run `fabric status`, then `fabric why DESTINATION`."
      - alert: FabricOutputOnFallback
        expr: >-
          max by (job, destination) (fabric_destination_in_trouble{status="fallback"}
          and on (job, instance) fabric_status_confirmed == 1)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.destination }} plays a fallback, since its source has failed."
          description: "Run `fabric why {{ $labels.destination }}`."
      - alert: FabricSourceContent
        expr: max by (job, source, level, alarm) (fabric_source_content_alarm)
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.level }} of {{ $labels.source }} is {{ $labels.alarm }}."
          description: "It comes so from its sender. If that is meant, set the source's `alarms`."
      - alert: FabricTakesFailed
        expr: >-
          max by (job) (sum by (job, instance) (fabric_status_destinations{status="failed"} or fabric_status_failed_third_parties)
          and on (job, instance) fabric_status_confirmed == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "The last take of {{ $value }} destinations has failed, and they keep their old sources."
          description: "Run `fabric status --status failed,unverified`. Take again, or run `fabric acknowledge`."
      - alert: FabricLinkOverbooked
        expr: max by (job) (fabric_status_overbooked_links and on (job, instance) fabric_status_confirmed == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} links are asked for more than their capacity."
          description: "`fabric status` names each link and its routes. Mend what is down, or take routes off the link."
      - alert: FabricProcessesIsolated
        expr: max by (job) (fabric_status_isolated_processes and on (job, instance) fabric_status_confirmed == 1) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} routers or nodes can exchange no media with the rest."
          description: "`fabric status --nodes` names them. Check their links."
      - alert: FabricOutputsDegraded
        expr: >-
          max by (job) (fabric_status_destinations{status="degraded"}
          and on (job, instance) fabric_status_confirmed == 1) > 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} destinations keep losing frames."
          description: "Run `fabric status --status degraded`, then `fabric why DESTINATION`."
      - alert: FabricPlaneLosingPackets
        expr: increase(fabric_packets_lost_red[15s]) > 0 or increase(fabric_packets_lost_blue[15s]) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "A plane keeps losing packets on its way to {{ $labels.process }}."
          description: "The other plane hides it for now. The dashboard says which plane; check its links and interfaces."
      - alert: FabricAsRunNotWritten
        expr: fabric_as_run_failing == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} cannot write its as-run log."
          description: "Make room on its disk, or start it with a smaller --as-run-days."
      - alert: FabricProtectionLost
        expr: >-
          max by (job) (sum by (job, instance) (fabric_status_live_destinations{protection=~"single|none"})
          and on (job, instance) fabric_status_confirmed == 1) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} live destinations would not survive the loss of a plane."
          description: "Run `fabric why DESTINATION`, or look for a lost link or router on the console's map."
      - alert: FabricFramesMarked
        expr: increase(fabric_frames_marked[1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has marked frames in the last minute."
          description: "Run `fabric why DESTINATION --at TIME`."
      - alert: FabricTakesMissed
        expr: increase(fabric_takes_missed[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Takes on {{ $labels.process }} missed their frame."
          description: "Check the replicas' disks and each link's latency in the plant file."
      - alert: FabricLogWritesFailing
        expr: increase(fabric_log_writes_failed[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} cannot write its log."
          description: "Check that its disk works and has room."
      - alert: FabricLeaderUnsteady
        expr: increase(fabric_log_elections[10m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} keeps standing for election."
          description: "Check the replicas' disks and the network between them."
      - alert: FabricHostOverloaded
        expr: >-
          increase(fabric_socket_overflows[5m]) > 0 or increase(fabric_frames_skipped_after_stall[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} lost media while it waited for its host."
          description: "Allow real-time scheduling, raise the socket buffers, or move other work away."
      - alert: FabricFallingBehind
        expr: max_over_time(fabric_strain[1m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} is short of CPU time, so flows avoid it or give up their second plane."
          description: "`fabric status --nodes` says how short. Move other work away."
      - alert: FabricSocketLimitTooLow
        expr: increase(fabric_overflows_under_low_limit[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} lost media because its host allows only small socket buffers."
          description: "Set net.core.rmem_max and net.core.wmem_max to 4194304, and restart the process."
      - alert: FabricSendsFailing
        expr: increase(fabric_socket_sends_failed[5m]) > 0 or increase(fabric_edge_sends_failed[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} could not send some packets."
          description: "An interface of its host is down or too slow, or a receiver has no route."
      - alert: FabricMtuTooSmall
        expr: increase(fabric_datagrams_fragmented[5m]) > 0 or increase(fabric_edge_packets_fragmented[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} sends packets in fragments."
          description: "Its log names the path. Raise that MTU, or lower the link's mtu in the plant file."
      - alert: FabricClockMarginShrinking
        expr: fabric_clock_holdover > 0 or (fabric_clock_bound_ns > 6700 and fabric_packets_captured > 0)
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Audio broken away across the clock of {{ $labels.process }} is close to being muted."
          description: "Look at the console's clock tree."
      - alert: FabricClockStepped
        expr: increase(fabric_clock_oscillator_steps[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The oscillator of {{ $labels.process }} has stepped."
          description: "Look at the console's clock tree."
      - alert: FabricHostClockUnused
        expr: fabric_clock_host_unused > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} cannot use its host's clock."
          description: "It is not disciplined, has stepped, or disagrees with another host's. Check ptp4l and phc2sys, or chrony."
      - alert: FabricForgedDatagrams
        expr: increase(fabric_datagrams_forged[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} is dropping datagrams with bad seals."
          description: "Check that every host has the same credentials."
      - alert: FabricInputUnreadable
        expr: >-
          increase(fabric_edge_packets_wrong_type[30s]) > 0
          or increase(fabric_edge_packets_malformed[30s]) > 0
          or increase(fabric_edge_frames_malformed[30s]) > 0
          or increase(fabric_edge_frames_oversized[30s]) > 0
        for: 45s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} is sent RTP of the wrong format or payload type."
          description: "`fabric why` on a destination of that source names what comes."
      - alert: FabricInputMistimed
        expr: >-
          increase(fabric_edge_packets_late[5m]) > 0
          or increase(fabric_edge_packets_early[5m]) > 0
          or increase(fabric_edge_stream_jumps[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An input of {{ $labels.process }} is late or early, or its timestamps have jumped."
          description: "`fabric why` on a destination of that source names the buffer that it needs."
      - alert: FabricInputSlipping
        expr: >-
          increase(fabric_edge_stream_slips[10m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "Inputs of {{ $labels.process }} keep slipping, and each slip marks a frame."
          description: "Lock their senders to the plant's time."
      - alert: FabricInputLegLosing
        expr: >-
          increase(fabric_edge_leg1_packets_lost[5m]) > 0
          or increase(fabric_edge_leg2_packets_lost[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A leg of an input of {{ $labels.process }} is dead or loses packets."
          description: "`fabric why` on a destination of that source names the leg."
      - alert: FabricBookingInTrouble
        expr: max by (job) (fabric_status_bookings_in_trouble) > 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} bookings cannot have all their routes, or give them up."
          description: "`fabric bookings` names them, and what is in their way."
      - alert: FabricOutputUnpaced
        expr: >-
          increase(fabric_edge_packets_unpaced[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} sent pictures in longer bursts than their SDPs declare."
          description: "Allow real-time scheduling, or move other work away."
      - alert: FabricCertificateLapsing
        expr: fabric_certificate_lapsing > 0
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.process }} has under 30 days left."
          description: "Run `fabric credentials --renew`, and copy the folder to each host."
