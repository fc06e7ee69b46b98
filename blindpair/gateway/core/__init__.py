"""A gateway's decisions. Messages and the time go in; replies and effects come out. No I/O.

the whole gateway   desk.py takes `vetting`'s messages, and gives out `effects`
one request         request.py moves through `stages`, by its `timetable`
one crew's go       attempt.py keeps what its hosts have `sworn`; oversight.py says who is to blame
the choice of crew  placement.py, from the volunteers' `slots` and the tick's `spread`
a slow crew         moves.py, by the attempt's `laps`
who pays            tab.py decides, and payment.py tells the ledger
what is published   headcount.py, last_hour.py
"""
