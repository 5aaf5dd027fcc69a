import { Client, type ClientEvent, type ConnectOptions } from "../src/index.js";

/** The client of one session, which another replaces when the display changes between mono and stereo. */
export class Connection {
  /** Closing one before its successor has resumed the session would end that. */
  readonly #replacedClients: Client[] = [];
  #client: Client;
  #lastConnect = Promise.resolve();

  constructor(
    readonly options: ConnectOptions,
    client: Client,
  ) {
    this.#client = client;
  }

  get client(): Client {
    return this.#client;
  }

  /** Calls take effect in their order. Without eyes, the new client is mono. */
  replaceClient(eyes?: ConnectOptions["eyes"]): Promise<void> {
    const connect = async () => {
      const client = await Client.connect({ ...this.options, eyes });
      this.#replacedClients.push(this.#client);
      this.#client = client;
    };
    return (this.#lastConnect = this.#lastConnect.then(connect, connect));
  }

  pollEvent(): ClientEvent | null {
    const event = this.#client.pollEvent();
    if (event?.type === "session_started") {
      this.#closeReplacedClients();
    }
    return event;
  }

  close(): void {
    this.#client.close();
    this.#closeReplacedClients();
  }

  #closeReplacedClients(): void {
    for (const client of this.#replacedClients.splice(0)) {
      client.close();
    }
  }
}
