# Signed draws, sealed replies and the payroll: an independent test of ec1eb102

Each script needs root, and the repository's root as its working directory. Its exit status is 1 for a bug, 0 for none, and 2 if it could not tell.

`codes_and_minting.py [1 2] [--control]` judges both finds with one restore.

| Find | The promise that it breaks |
|---|---|
| [U-seals-1](../../bug-u-seals-1-restored-codes-cannot-draw.md) | D57 and the runbook: codes made since the backup come back from an issuer's salvage |
| [U-seals-2](../../bug-u-seals-2-an-honest-issuer-is-accused.md) | `accounts/excess` is to say by how much a restore lets charges exceed draws. The office is given a false statement |
