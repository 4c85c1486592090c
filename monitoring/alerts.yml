# Targets need the labels `role` and `node`.
groups:
  - name: meridian-estimates
    rules:
      - alert: NoEstimates
        expr: absent(sum(rate(meridian_gateway_estimates_total[1m])) > 0)
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No gateway delivers estimates."}
      - alert: TimestampsSkipped
        expr: increase(meridian_gateway_skips_total[1m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} skipped timestamps in the last minute."}
      - alert: StateIsOld
        # Suits a wait (W) of up to 80 ms. With a longer one, use W + 30 ms.
        expr: rate(meridian_gateway_age_seconds_total[1m]) / rate(meridian_gateway_estimates_total[1m]) > 0.11
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The mean state age at {{ $labels.node }} is {{ $value | humanizeDuration }}."}
      - alert: ManyBusesUnobservable
        expr: >-
          sum by (node) (meridian_gateway_buses{status="unobservable"}) / sum by (node) (meridian_gateway_buses)
          > 0.05
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the buses have no value."}
      - alert: BusesContested
        # Buses behind idle lines are contested on any day, with no measurement in doubt.
        expr: max(meridian_gateway_buses{status="contested"}) > 0 and sum(increase(meridian_gateway_doubted_total[1m])) > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} buses are contested, and measurements are in doubt. See the console's incidents."}
      - alert: ForgedFrames
        expr: sum(increase(meridian_estimator_frames_total{fate=~"refused_signature|not_its_station"}[1m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Frames come with false signatures, or through the wrong concentrator."}

  - name: meridian-nodes
    rules:
      - alert: NodeDown
        expr: up{job="meridian"} == 0
        for: 15s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} doesn't answer."}
      - alert: NoEstimatorToSpare
        expr: sum(up{job="meridian", role="estimator"}) <= 3
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} estimators are up, and estimates need three."}
      - alert: SiteChangesDiffer
        expr: max(meridian_site_changes) > min(meridian_site_changes)
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Some node lacks a change to the site. Run `meridian doctor`."}
      - alert: TokenExpiring
        expr: min(meridian_token_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "A token has expired, or will within 14 days. Run `meridian user list`."}

  - name: meridian-archive
    rules:
      - alert: FewerThanThreeCopies
        expr: min(meridian_store_three_copies) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Part of the archive may have fewer than three copies."}
      - alert: SummariesBehind
        expr: >-
          meridian_store_summary_pages_waiting > 0
          and meridian_store_summary_pages_waiting >= meridian_store_summary_pages_waiting offset 2h
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} isn't catching up with its summaries, so trends are slow and retention may wait."}
      - alert: FramesNotSaved
        expr: >-
          sum by (node) (rate(meridian_concentrator_frames_total[30s])) > 0
          and sum by (node) (rate(meridian_concentrator_outcomes_total{outcome="saved"}[30s])) == 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} receives frames and can save none."}
      - alert: EstimatesNotSaved
        expr: increase(meridian_estimator_unsaved_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} gave up saving estimates."}
      - alert: GridAlarm
        expr: max by (kind, status) (meridian_events_open{severity="alarm"}) > 0
        labels: {severity: critical}
        annotations: {summary: "The grid has an open alarm: {{ $labels.kind }}, {{ $labels.status }}."}
      - alert: EventsUnwatched
        expr: time() - max(meridian_events_watched_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "No gateway is looking for events in the whole grid."}
      - alert: ScadaStale
        expr: max(meridian_estimator_scada_stale) > 0
        labels: {severity: warning}
        annotations: {summary: "SCADA has stopped reporting, so the switches may be out of date."}
      - alert: StoreTakesNoWrites
        expr: meridian_store_accepting == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.node }} is full or failing."}
      - alert: StoreFillingUp
        expr: predict_linear(meridian_store_room_bytes[1h], 86400) < 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "At this rate {{ $labels.node }} will be full within a day."}
      - alert: StoreDamaged
        expr: meridian_store_damaged_blocks > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has damage that repair hasn't made good."}
