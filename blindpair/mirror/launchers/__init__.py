"""The launchers of earlier releases that had bookmarks, each as `RELEASE.html`. 0.7.0 is the first.

Never put an older one here. Those of 0.5.0 and earlier run pages that the groups did not sign.
"""
