import { signal } from "@preact/signals";

/** The location "#/VIEW/ARGUMENT". */
export interface Route {
  view: string;
  argument: string;
}

export const route = signal(parseRoute());
addEventListener("hashchange", () => (route.value = parseRoute()));

const lastArguments = new Map<string, string>();
route.subscribe(({ view, argument }) => lastArguments.set(view, argument));

/** Returns to where the user left view, such as a market. From a lookup, it leads to the user's own account. */
export function formatViewUrl(view: string): string {
  const argument = view === "lookup" && route.value.view === view ? "" : lastArguments.get(view);
  return argument ? `#/${view}/${argument}` : `#/${view}`;
}

export function formatLookupUrl(query: string): string {
  return `#/lookup/${encodeURI(query)}`;
}

/** Valid arguments have no character that URLs escape, so the argument is not decoded. */
function parseRoute(): Route {
  const [, view, ...segments] = location.hash.split("/");
  return { view: view || "trade", argument: segments.join("/") };
}
