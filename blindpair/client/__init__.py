"""The asker's side: the only code that ever holds a prompt or an answer.

`import blindpair`      library.py, which `blindpair ask` uses too
`blindpair serve`       endpoint.py, keeping_alive.py, and loopback.py to tell who is calling
OpenAI's forms          inquiry.py, with parameters.py and chats.py; completions.py, responses.py
the way to the agent    agent_socket.py, with messages.py and notes.py
a folder's one agent    agent.py, which agent_process.py runs
the client itself       client.py keeps what is unanswered.py; events.py, settings.py
the core, with no I/O   question.py has a shortlist.py of committees, and a request.py, which
                        spends its book.py of tickets on one attempt.py after another
checking the answer     replay.py, and replays.py for where that runs
its polls               session.py says when and by which route, and poller.py sends them
when a question leaves  departure.py, and reading.py for which model answers it
if the agent is killed  keepsakes.py, in vault.py
the roster and tokens   mirror.py, wallet.py
"""
