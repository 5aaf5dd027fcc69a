import { Client, type ConnectOptions } from "../src/index.js";

/** The client of one session, which another replaces when the display changes between mono and stereo. */
export class Connection {
  #lastReplacement = Promise.resolve();

  constructor(
    readonly options: ConnectOptions,
    public client: Client,
  ) {}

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
