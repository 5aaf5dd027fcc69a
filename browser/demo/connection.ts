import { Client, type ConnectOptions } from "../src/index.js";

/** The reply to POST /session. */
export interface Login extends ConnectOptions {
  sessionId: string;
  accountId: string;
}

const loginTimeoutMs = 10_000;

/** With previous, it renews that session's credentials. */
export async function fetchLogin(previous?: Login): Promise<Login> {
  const query = new URLSearchParams(previous && { sessionId: previous.sessionId, accountId: previous.accountId });
  const response = await fetch(`/session?${query.toString()}`, {
    method: "POST",
    signal: AbortSignal.timeout(loginTimeoutMs),
  }).catch(() => Promise.reject(new Error("the game's server does not answer")));
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return (await response.json()) as Login;
}

/** The client of one session, which another replaces when the display changes between mono and stereo. */
export class Connection {
  #lastReplacement = Promise.resolve();

  constructor(
    readonly options: Login,
    public client: Client,
  ) {}

  async renewCredentials(): Promise<void> {
    const { credentials, settings } = await fetchLogin(this.options);
    Object.assign(this.options, { credentials, settings });
    this.client.setCredentials(credentials, settings.certificate_fingerprints);
  }

  /** Calls take effect in their order. Without eyes, the new client is mono. It joins at its first position. */
  replaceClient(eyes?: ConnectOptions["eyes"]): Promise<void> {
    const replace = async () => {
      const client = await Client.connect({ ...this.options, eyes });
      this.client.releaseSession();
      this.client = client;
    };
    return (this.#lastReplacement = this.#lastReplacement.then(replace, replace));
  }
}
