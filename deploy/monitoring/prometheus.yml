# Scrapes one group's server. Every role listens on loopback only, at a fixed port.
# A role that the group does not run is a target that is down, and no alert minds that.

global:
  scrape_interval: 1m  # Metrics change once a minute, so that none times a question.

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: blindpair-supervisor
    static_configs:
      - targets: ["127.0.0.1:7420"]
  - job_name: blindpair-roles
    static_configs:
      - targets:
          - "127.0.0.1:7421"  # registry
          - "127.0.0.1:7422"  # gateway
          - "127.0.0.1:7423"  # judge
          - "127.0.0.1:7424"  # issuer
          - "127.0.0.1:7425"  # relay
          - "127.0.0.1:7426"  # cover
          - "127.0.0.1:7427"  # mirror
          - "127.0.0.1:7428"  # ledger
