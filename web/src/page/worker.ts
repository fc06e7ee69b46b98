/** Starts the replay's thread. Its script is part of this page, so the launcher has checked it too. */

/** The text of client/replay-worker.ts, which build.ts puts here. */
declare const WORKER_SCRIPT: string;

declare global {
  var trustedTypes: { createPolicy<Rules>(name: string, rules: Rules): Rules } | undefined;
}

export function startWorker(): Worker {
  const url = URL.createObjectURL(new Blob([WORKER_SCRIPT], { type: "text/javascript" }));
  // The page's content security policy lets this name be used once, so no other script can start.
  const rules = { createScriptURL: (_: string) => url };
  const policy = globalThis.trustedTypes?.createPolicy("replay", rules) ?? rules;
  return new Worker(policy.createScriptURL(url));
}
