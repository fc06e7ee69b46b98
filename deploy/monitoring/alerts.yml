# docs/guides/runbook.md says what to do about each. Check them with:
#
#     promtool test rules alerts.test.yml
#
# Counters are rounded down to tens, and a series is absent until it reaches ten.

groups:
  - name: this-server
    rules:
      - alert: SupervisorDown
        expr: up{job="blindpair-supervisor"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "`blindpair run` does not answer."}
      - alert: RoleDown
        expr: blindpair_role_up == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The {{ $labels.role }} is not running."}
      - alert: RoleKeepsExiting
        expr: delta(blindpair_role_exits[15m]) >= 3
        labels: {severity: page}
        annotations: {summary: "The {{ $labels.role }} keeps exiting. The service's log says why."}
      - alert: DiskNearlyFull
        expr: blindpair_disk_free_bytes < 1e9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Less than 1 GB of disk is free."}
      - alert: ReplicaCannotCommit
        expr: blindpair_ledger_bytes == 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "This ledger replica does not serve. `blindpair status` says why."}
      - alert: LedgerLarge
        expr: blindpair_ledger_bytes > 1e9
        labels: {severity: ticket}
        annotations: {summary: "The ledger holds over 1 GB. At 4.3 it refuses new questions."}
      - alert: CertificateExpiring
        expr: blindpair_tls_renew_by_seconds < time() unless blindpair_tls_expiry_seconds < time()
        labels: {severity: ticket}
        annotations: {summary: "This server's certificate will soon expire. Renew the --tls file."}
      - alert: CertificateExpired
        expr: blindpair_tls_expiry_seconds < time()
        labels: {severity: page}
        annotations: {summary: "This server's certificate has expired, so nobody can call it."}
      - alert: CreditLow
        expr: blindpair_credit_days_left < 14 unless blindpair_credit_left == 0
        labels: {severity: ticket}
        annotations: {summary: "This group's credit will run out in under 14 days."}
      - alert: CreditGone
        expr: blindpair_credit_left == 0
        labels: {severity: page}
        annotations: {summary: "This group has no credit left, so its members cannot ask."}

  - name: the-federation
    rules:
      - alert: RosterExpired
        expr: blindpair_roster_expiry_seconds < time()
        for: 3m
        labels: {severity: page}
        annotations: {summary: "No relay has a current roster, so nobody can ask."}
      - alert: LedgerAtItsLimit
        expr: blindpair_ledger_seats_serving <= 5
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Only {{ $value }} of the ledger's replicas serve, and it needs 5."}
      - alert: LedgerBooksDiffer
        expr: max_over_time(blindpair_ledger_books_differ[10m]) == 1
        labels: {severity: page}
        annotations: {summary: "The replicas' books differ, so no checkpoint or backup can be made."}
      - alert: NobodyServes
        expr: blindpair_roster_serving == 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "The roster has no {{ $labels.role }} in service."}
      - alert: ConfigurationExpiring
        expr: blindpair_config_expiry_seconds - time() < 60 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The configuration has under 60 days left. Amend it to renew it."}
      - alert: TokenKeyOverdue
        expr: blindpair_token_key_due == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The issuers have not elected the next token key."}
      - alert: VolunteerEvicted
        expr: blindpair_evictions > max_over_time(blindpair_evictions[1d] offset 1h)
        labels: {severity: ticket}
        annotations: {summary: "A volunteer was evicted. See `blindpair office evictions`."}

  - name: answers
    rules:
      # Attempts that ended, and newcomers that were turned away, are all that asked.
      - alert: QuestionsRefused
        expr: >-
          sum(increase(gateway_refusals_total{reason=~"busy|too_long|old_epoch"}[30m]))
          > 0.01 * (sum(increase(gateway_attempts_total[30m])) or vector(0)) + 10
        labels: {severity: ticket}
        annotations: {summary: "This gateway refuses over 1 question in 100."}
      - alert: AnswersLate
        expr: >-
          sum(increase(gateway_attempts_total{ending="late"}[1h]))
          > 0.001 * sum(increase(gateway_attempts_total[1h]))
        labels: {severity: page}
        annotations: {summary: "Over 1 answer in 1,000 misses its deadline at this gateway."}
      - alert: CoverStopped
        expr: >-
          blindpair_role_up{role="cover"} == 1
          unless on () sum(increase(cover_questions_total{ending="answered"}[15m])) > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "The cover node gets no answers. Has federation/cover any credit?"}
