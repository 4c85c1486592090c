# For `promtool test rules`.
rule_files: [../../monitoring/alerts.yml]
evaluation_interval: 5s
tests:
  - name: healthy for a minute, and then every gateway only skips
    interval: 5s
    input_series:
      - {series: 'meridian_gateway_estimates_total{node="gateway-1"}', values: 0+300x12 3600x24}
      - {series: 'meridian_gateway_age_seconds_total{node="gateway-1"}', values: 0+9x12 108x24}
      - {series: 'meridian_gateway_skips_total{node="gateway-1"}', values: 0x12 300+300x24}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="NoEstimates"}', value: 1}
          - {labels: '{alertname="TimestampsSkipped"}', value: 1}
  - name: two estimators and every gateway are gone, and a concentrator can't save
    interval: 5s
    input_series:
      - {series: 'up{job="meridian", role="estimator", node="estimator-1"}', values: 1x36}
      - {series: 'up{job="meridian", role="estimator", node="estimator-2"}', values: 1x36}
      - {series: 'up{job="meridian", role="estimator", node="estimator-3"}', values: 1x36}
      - {series: 'up{job="meridian", role="estimator", node="estimator-4"}', values: 0x36}
      - {series: 'up{job="meridian", role="estimator", node="estimator-5"}', values: 0x36}
      - {series: 'meridian_store_three_copies{node="store-1"}', values: 0x36}
      - {series: 'meridian_concentrator_frames_total{node="c", arrival="on_time"}', values: 0+900x36}
      - {series: 'meridian_concentrator_outcomes_total{node="c", outcome="saved"}', values: 50x36}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="NoEstimates"}', value: 1}
          - {labels: '{alertname="NodeDown"}', value: 2}
          - {labels: '{alertname="NoEstimatorToSpare"}', value: 1}
          - {labels: '{alertname="FewerThanThreeCopies"}', value: 1}
          - {labels: '{alertname="FramesNotSaved"}', value: 1}
  - name: buses behind idle lines are contested, and after a minute a measurement is flagged too
    interval: 5s
    input_series:
      - {series: 'meridian_gateway_buses{status="contested"}', values: 125x36}
      - {series: 'meridian_gateway_doubted_total', values: 0x12 300+300x24}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="BusesContested"}', eval_time: 1m, exp_samples: []}
      - expr: count(ALERTS{alertname="BusesContested", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{}', value: 1}]
  - name: an island forms, and then the gateway stops watching
    interval: 5s
    input_series:
      - {series: 'meridian_gateway_estimates_total{node="gateway-1"}', values: 0+300x48}
      - {series: 'meridian_events_watched_seconds{node="gateway-1"}', values: 0+5x12 60x36}
      - {series: 'meridian_events_watched_seconds{node="gateway-2"}', values: 0x48}
      - {series: 'meridian_events_open{kind="island", severity="alarm", status="confirmed"}', values: 0x12 1x36}
      - {series: 'meridian_events_open{kind="line trip", severity="warning", status="confirmed"}', values: 1x48}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GridAlarm"}', value: 1}
          - {labels: '{alertname="EventsUnwatched"}', value: 1}
  - name: one store works through an old archive, and another is stuck
    interval: 1m
    input_series:
      - {series: 'meridian_store_summary_pages_waiting{node="store-1"}', values: 600-1x250}
      - {series: 'meridian_store_summary_pages_waiting{node="store-2"}', values: 1x250}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertname="SummariesBehind", alertstate="firing"})
        eval_time: 245m
        exp_samples: [{labels: '{node="store-2"}', value: 1}]
  - name: healthy for ten minutes, and then the data, the stores and a token need care
    interval: 30s
    input_series:
      - {series: 'meridian_gateway_estimates_total{node="gateway-1"}', values: 0+1800x60}
      - {series: 'meridian_gateway_age_seconds_total{node="gateway-1"}', values: 0+54x20 1440+360x39}
      - {series: 'meridian_gateway_buses{node="gateway-1", status="checked"}', values: 96x20 94x39}
      - {series: 'meridian_gateway_buses{node="gateway-1", status="unobservable"}', values: 4x20 6x39}
      - {series: 'meridian_site_changes{node="gateway-1"}', values: 7x60}
      - {series: 'meridian_site_changes{node="store-1"}', values: 7x20 8x39}
      - {series: 'meridian_token_expiry_timestamp_seconds{node="gateway-1"}', values: 1210500x60}
      - {series: 'meridian_estimator_unsaved_total{node="estimator-1"}', values: 0x20 1+1x39}
      - {series: 'meridian_estimator_scada_stale{node="estimator-1"}', values: 0x20 1x39}
      - {series: 'meridian_store_accepting{node="store-1"}', values: 1x20 0x39}
      - {series: 'meridian_store_room_bytes{node="store-1"}', values: 9000x20 8900-100x39}
      - {series: 'meridian_store_damaged_blocks{node="store-1"}', values: 0x20 1x39}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="StateIsOld"}', value: 1}
          - {labels: '{alertname="ManyBusesUnobservable"}', value: 1}
          - {labels: '{alertname="SiteChangesDiffer"}', value: 1}
          - {labels: '{alertname="TokenExpiring"}', value: 1}
          - {labels: '{alertname="EstimatesNotSaved"}', value: 1}
          - {labels: '{alertname="ScadaStale"}', value: 1}
          - {labels: '{alertname="StoreTakesNoWrites"}', value: 1}
          - {labels: '{alertname="StoreFillingUp"}', value: 1}
          - {labels: '{alertname="StoreDamaged"}', value: 1}
