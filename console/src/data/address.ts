// The view is in the address, so that it can be shared and the browser's Back works: #health, #history=TIME,
// #switches=SUBSTATION, #plots&signal=12/V7&from=TIME&to=TIME.

import { useMemo, useSyncExternalStore } from "react";

export const views = ["live", "history", "plots", "switches", "health"] as const;
export type View = (typeof views)[number];

function subscribe(listener: () => void) {
  addEventListener("hashchange", listener);
  return () => removeEventListener("hashchange", listener);
}

/** In a time, a plus sign is a zone's and no blank. */
const fieldsOf = (hash: string) => new URLSearchParams(hash.slice(1).replace(/\+/g, "%2B"));

export function useAddress(): { view: View; fields: URLSearchParams } {
  const hash = useSyncExternalStore(subscribe, () => location.hash);
  const fields = useMemo(() => fieldsOf(hash), [hash]);
  return { view: views.find((view) => fields.has(view)) ?? "live", fields };
}

/**
 * Gives each of these fields these values, in place of those that it has in `hash`. With `replaces`, Back
 * passes over the view that is left.
 */
export function amendAddress(changes: Record<string, string[]>, hash = location.hash, replaces = false) {
  const fields = fieldsOf(hash);
  for (const [name, values] of Object.entries(changes)) {
    fields.delete(name);
    for (const value of values) fields.append(name, value);
  }
  const next = String(fields)
    .replace(/\+/g, "%20")
    .replace(/%2F|%3A/g, decodeURIComponent)
    .replace(/=(?=&|$)/g, "");
  if (replaces) location.replace(`#${next}`);
  else location.hash = next;
}

export function goTo(view: View, moment?: string) {
  location.hash = moment ? `${view}=${moment}` : view;
}
