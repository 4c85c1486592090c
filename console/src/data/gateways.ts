import type { Session } from "./answers";

export type Parameters = Record<string, string | number | boolean>;

const tokenKey = "meridian-token";
const answerPatienceMs = 15_000;

export class Refused extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

/** A failed fetch is a TypeError, whose text differs by browser and says nothing. */
export const messageOf = (error: unknown) =>
  error instanceof TypeError
    ? "the gateway can't be reached"
    : error instanceof Error
      ? error.message
      : String(error);

/** The site's gateways, of which one at a time gets every request. */
class Gateways {
  private current = new URL(".", location.href).href;
  private listed: string[] = [];
  /** The page's own address, while it may be another name of a gateway, as through a tunnel. */
  private unlisted = [this.current];
  private leaving = new AbortController();

  onNewUser = () => {};

  /** An address may end in `#token=…`, which is then taken out of the address bar and the history. */
  constructor() {
    const takeToken = () => {
      const token = /^#token=(.+)$/.exec(location.hash)?.[1];
      if (!token) return;
      history.replaceState(null, "", location.pathname + location.search);
      this.setToken(token);
    };
    takeToken();
    addEventListener("hashchange", takeToken);
  }

  /** The token lasts as long as the tab, and goes only to the site's gateways. */
  private setToken(token: string) {
    sessionStorage.setItem(tokenKey, token);
    this.onNewUser();
  }

  hasToken = () => sessionStorage.getItem(tokenKey) !== null;

  /** Keeps the token only if a gateway accepts it. */
  async signIn(token: string) {
    const stray = /[^!-~]/u.exec(token);
    if (stray) {
      const code = stray[0].codePointAt(0)!.toString(16).toUpperCase().padStart(4, "0");
      throw new Error(
        `character ${stray.index + 1} (U+${code}) can't be part of a token, and may be invisible. Copy the token again.`,
      );
    }
    if (!token) throw new Error("the token is empty");
    // Not by `read`, since a feed whose own token is refused keeps turning to the next gateway.
    const asking = new AbortController();
    setTimeout(() => asking.abort(new Error("the gateway doesn't answer")), answerPatienceMs);
    await this.open("session", {}, { headers: { Authorization: `Bearer ${token}` }, signal: asking.signal });
    this.setToken(token);
  }

  signOut() {
    sessionStorage.removeItem(tokenKey);
    this.onNewUser();
  }

  /** Also learns which gateways the site now has. */
  async greet(signal: AbortSignal): Promise<Session> {
    const session = await this.get<Session>("session", {}, signal);
    this.listed = session.gateways.map((address) => new URL(address).href);
    // Once it has left the list, an address may be anyone's, and must get no token.
    this.unlisted = this.unlisted.filter((address) => !this.listed.includes(address) && !session.only_cells);
    return session;
  }

  /** Also abandons every request to the present gateway, which may be frozen. */
  turnToNext() {
    this.leaving.abort(new Error("the gateway doesn't answer"));
    this.leaving = new AbortController();
    const addresses = [...this.unlisted, ...this.listed];
    this.current = addresses[(addresses.indexOf(this.current) + 1) % addresses.length];
  }

  async get<Answer>(path: string, parameters: Parameters, signal: AbortSignal): Promise<Answer> {
    return this.read(path, parameters, signal, (response) => response.json());
  }

  /** `consume` must be done with the body within the time allowed for an answer. */
  async read<Answer>(
    path: string,
    parameters: Parameters,
    signal: AbortSignal,
    consume: (response: Response) => Promise<Answer>,
    init: RequestInit = {},
  ): Promise<Answer> {
    const request = new AbortController();
    const causes = [signal, this.leaving.signal];
    const abort = () => request.abort(new Error("the gateway doesn't answer"));
    // A gateway that has stopped is left much sooner, so this one is probably waiting for others.
    const timer = setTimeout(
      () => request.abort(new Error("no answer came in time. Check the stores in Health")),
      answerPatienceMs,
    );
    for (const cause of causes) cause.addEventListener("abort", abort);
    try {
      return await consume(await this.open(path, parameters, { ...init, signal: request.signal }));
    } finally {
      clearTimeout(timer);
      for (const cause of causes) cause.removeEventListener("abort", abort);
    }
  }

  async change(change: object) {
    const init = { method: "POST", body: JSON.stringify(change) };
    await this.read("changes", {}, new AbortController().signal, (response) => response.json(), init);
  }

  async open(path: string, parameters: Parameters, init: RequestInit): Promise<Response> {
    const url = new URL(`api/v1/${path}`, this.current);
    for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, String(value));
    const headers = new Headers(init.headers);
    if (init.body) headers.set("Content-Type", "application/json");
    const token = sessionStorage.getItem(tokenKey);
    if (token && !headers.has("Authorization")) headers.set("Authorization", `Bearer ${token}`);
    const response = await fetch(url, { ...init, headers, credentials: "include" });
    if (!response.ok) throw new Refused(response.status, (await response.json()).error);
    return response;
  }
}

export const gateways = new Gateways();
