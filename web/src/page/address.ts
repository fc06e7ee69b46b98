/**
 * Whoever serves a document can change it, so neither the page nor the launcher runs at a website.
 * If they did, people would learn a way in at which a forgery looks just like the real thing.
 *
 * It cannot demand `file:`, since Android opens saved files at `content:` addresses.
 */
export function isAtWebsite(): boolean {
  return /^https?:$/.test(location.protocol);
}
