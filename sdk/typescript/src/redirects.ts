// Follows the redirect that answers a paid request. `fetch` may not do that itself, since it would take the payment along.

const STATUSES = new Set([301, 302, 303, 307, 308]);
const CREDENTIALS = ["authorization", "proxy-authorization", "cookie", "host"];
const ABOUT_THE_BODY = ["content-encoding", "content-language", "content-length", "content-location", "content-type"];

/** The request that `fetch` would make next, if any. It throws where `fetch` would. */
export function redirectOf(response: Response, url: URL, options: RequestInit): [URL, RequestInit] | undefined {
  const [{ status }, location] = [response, response.headers.get("location")];
  if (!STATUSES.has(status) || options.redirect === "manual") return undefined;
  if (options.redirect === "error") throw new TypeError("fetch failed", { cause: "unexpected redirect" });
  if (location === null) return undefined;
  const next = new URL(location, url);
  if (!/^https?:$/.test(next.protocol)) throw new TypeError("fetch failed", { cause: "a redirect left HTTP" });

  const { method } = options;
  const becomesGet = status === 303 ? method !== "HEAD" : status < 303 && method === "POST";
  const headers = new Headers(options.headers);
  for (const name of next.origin === url.origin ? [] : CREDENTIALS) headers.delete(name);
  for (const name of becomesGet ? ABOUT_THE_BODY : []) headers.delete(name);
  return [next, { ...options, headers, ...(becomesGet && { method: "GET", body: undefined }) }];
}
