"""Founding a federation, and running one of its nodes from a file of settings.

files that people carry   papers.py
the office                office.py, rules.py, welcomes.py, books.py, renewal.py, page.py
its status report         health.py, status_page.py
a group                   group.py, cases.py
a volunteer               joining.py, outlook.py
a member                  signing_in.py
any node                  sites.py and addresses.py make its settings, and roles.py runs it
"""
