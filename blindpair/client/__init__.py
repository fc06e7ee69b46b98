"""The asker's side: the only code that ever holds a prompt or an answer.

`import blindpair`      library.py, which `blindpair ask` uses too; detach.py polls for it
the client itself       client.py, events.py, settings.py
the core, with no I/O   question.py has a shortlist.py of committees, and a request.py for each
                        opinion, which seals one attempt.py after another
its polls               session.py says when and by which route, and poller.py sends them
the roster and tokens   mirror.py, wallet.py
`blindpair serve`       endpoint.py, completions.py
"""
