"""The two-party engine on authenticated shares. No I/O. In the order in which to read it:

one attempt's inputs   job.py, seeds.py, asker.py
the transformer        wires.py, then circuit.py
what its gates mean    host_gates.py, dealer_gates.py
the preprocessing      pcg.py, dealer.py
the check              mac_check.py for the arithmetic, check.py for the signatures
a host                 attempt.py for one request, host.py for a pair's frames
blame                  replay.py, with the signed round hashes of transcript.py
running it             recording.py makes scripts, schedule.py cuts a job, kernel/ runs them
"""
