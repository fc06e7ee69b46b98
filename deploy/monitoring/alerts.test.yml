# Each alert is quiet at one moment, and fires at a later one.

rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="blindpair-supervisor"}', values: '1x9 0x10'}
      - {series: 'up{job="blindpair-roles"}', values: '0x20'}
    alert_rule_test:
      - {alertname: SupervisorDown, eval_time: 10m}
      - alertname: SupervisorDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page, job: blindpair-supervisor}
            exp_annotations: {summary: "`blindpair run` does not answer."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_role_up{role="relay"}', values: '1 0 1x7 0x10'}
    alert_rule_test:
      - {alertname: RoleDown, eval_time: 3m}
      - alertname: RoleDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: page, role: relay}
            exp_annotations: {summary: "The relay is not running."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_role_exits{role="judge"}', values: '0x19 1x19 2+1x10'}
    alert_rule_test:
      - {alertname: RoleKeepsExiting, eval_time: 39m}
      - alertname: RoleKeepsExiting
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: page, role: judge}
            exp_annotations: {summary: "The judge keeps exiting. The service's log says why."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_disk_free_bytes', values: '5e9x9 5e8x10'}
    alert_rule_test:
      - {alertname: DiskNearlyFull, eval_time: 9m}
      - alertname: DiskNearlyFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Less than 1 GB of disk is free."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_ledger_bytes{role="ledger"}', values: '0 0 1e6x7 0x10'}
    alert_rule_test:
      - {alertname: ReplicaCannotCommit, eval_time: 2m}
      - alertname: ReplicaCannotCommit
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: page, role: ledger}
            exp_annotations: {summary: "This ledger replica does not serve. `blindpair status` says why."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_ledger_bytes{role="ledger"}', values: '7e8x9 1.2e9x5'}
    alert_rule_test:
      - {alertname: LedgerLarge, eval_time: 9m}
      - alertname: LedgerLarge
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket, role: ledger}
            exp_annotations: {summary: "The ledger holds over 1 GB. At 4.3 it refuses new questions."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_roster_expiry_seconds', values: '0 900x25'}
    alert_rule_test:
      - {alertname: RosterExpired, eval_time: 14m}
      - alertname: RosterExpired
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No relay has a current roster, so nobody can ask."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_roster_serving{role="relay"}', values: '2 1x8 0x10'}
    alert_rule_test:
      - {alertname: NobodyServes, eval_time: 9m}
      - alertname: NobodyServes
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: page, role: relay}
            exp_annotations: {summary: "The roster has no relay in service."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_token_key_due', values: '1x5 0x3 1x40'}
    alert_rule_test:
      - {alertname: TokenKeyOverdue, eval_time: 35m}
      - alertname: TokenKeyOverdue
        eval_time: 41m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The issuers have not elected the next token key."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_evictions', values: '2x20 0 2x68 3x10'}
    alert_rule_test:
      - {alertname: VolunteerEvicted, eval_time: 81m}
      - alertname: VolunteerEvicted
        eval_time: 91m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A volunteer was evicted. See `blindpair office evictions`."}
  - interval: 1m
    input_series:
      - {series: 'gateway_attempts_total{ending="finished"}', values: '0+1000x70'}
      - {series: 'gateway_refusals_total{reason="busy"}', values: '10x20 20x19 100+100x30'}
    alert_rule_test:
      - {alertname: QuestionsRefused, eval_time: 35m}
      - alertname: QuestionsRefused
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "This gateway refuses over 1 question in 100."}
  - interval: 1m
    input_series:
      - {series: 'gateway_attempts_total{ending="finished"}', values: '0+1000x90'}
      - {series: 'gateway_attempts_total{ending="late"}', values: '10x30 20x39 30+10x20'}
    alert_rule_test:
      - {alertname: AnswersLate, eval_time: 65m}
      - alertname: AnswersLate
        eval_time: 85m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Over 1 answer in 1,000 misses its deadline at this gateway."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_role_up{role="cover"}', values: '1x80'}
      - {series: 'cover_questions_total{ending="answered"}', values: '10+10x30 310x50'}
    alert_rule_test:
      - {alertname: CoverStopped, eval_time: 35m}
      - alertname: CoverStopped
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: page, role: cover}
            exp_annotations: {summary: "The cover node gets no answers. Has federation/cover any credit?"}

  - interval: 1m
    input_series:
      - {series: blindpair_ledger_seats_serving, values: '7x4 6x14 5x14'}
    alert_rule_test:
      - {alertname: LedgerAtItsLimit, eval_time: 25m}
      - alertname: LedgerAtItsLimit
        eval_time: 32m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Only 5 of the ledger's replicas serve, and it needs 5."}
  - interval: 1m
    input_series:
      - {series: blindpair_ledger_books_differ, values: '0x9 1x9'}
    alert_rule_test:
      - {alertname: LedgerBooksDiffer, eval_time: 8m}
      - alertname: LedgerBooksDiffer
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The replicas' books differ, so no checkpoint or backup can be made."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_tls_renew_by_seconds', values: '300x20'}
      - {series: 'blindpair_tls_expiry_seconds', values: '900x20'}
    alert_rule_test:
      - {alertname: CertificateExpiring, eval_time: 4m}
      - {alertname: CertificateExpiring, eval_time: 16m}
      - alertname: CertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "This server's certificate will soon expire. Renew the --tls file."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_tls_renew_by_seconds', values: '300x20'}
      - {series: 'blindpair_tls_expiry_seconds', values: '900x20'}
    alert_rule_test:
      - {alertname: CertificateExpired, eval_time: 14m}
      - alertname: CertificateExpired
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "This server's certificate has expired, so nobody can call it."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_credit_days_left', values: '14x4 13x4 0x5'}
      - {series: 'blindpair_credit_left', values: '140x4 130x4 0x5'}
    alert_rule_test:
      - {alertname: CreditLow, eval_time: 3m}
      - {alertname: CreditLow, eval_time: 12m}
      - alertname: CreditLow
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "This group's credit will run out in under 14 days."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_credit_days_left', values: '14x4 13x4 0x5'}
      - {series: 'blindpair_credit_left', values: '140x4 130x4 0x5'}
    alert_rule_test:
      - {alertname: CreditGone, eval_time: 7m}
      - alertname: CreditGone
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "This group has no credit left, so its members cannot ask."}
  - interval: 1m
    input_series:
      - {series: 'blindpair_config_expiry_seconds', values: '5184300x10'}
    alert_rule_test:
      - {alertname: ConfigurationExpiring, eval_time: 4m}
      - alertname: ConfigurationExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The configuration has under 60 days left. Amend it to renew it."}
