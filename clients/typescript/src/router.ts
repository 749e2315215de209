/**
 * Chooses the serving process for an attempt, and tells when an attempt has stalled.
 *
 * The slot map only saves a hop: any process forwards a request to the owner. So no request waits for the map, or for
 * the probe of an owner's URL. Until both have succeeded it goes to a given URL.
 */

import { isIPv4 } from "node:net";
import { ClusterIdentity } from "./cluster-identity.js";
import { Endpoint, LATE_REPLY_DELAY_MS } from "./endpoint.js";
import { TransportError } from "./errors.js";
import type { Response } from "./messages.js";
import { SLOT_COUNT } from "./slots.js";

const MAP_FETCH_INTERVAL_MS = 200;
const BACKGROUND_TIMEOUT_MS = 2_000;
// A late attempt is checked at intervals of its age divided by this, up to MAX_STALL_CHECK_INTERVAL_MS.
const STALL_CHECK_DIVISOR = 8;
const MAX_STALL_CHECK_INTERVAL_MS = 1_000;

/** Sends one GET that must not keep the program from exiting. Returns undefined if it gets no response. */
export type FetchPath = (endpoint: Endpoint, path: string, timeoutMs: number) => Promise<Response | undefined>;

/** Returns whether requests to `url` are encrypted or stay on this machine. */
export function isConfidential(url: string): boolean {
  const { protocol, hostname } = new URL(url);
  const isLoopback =
    hostname === "localhost" || hostname === "[::1]" || (isIPv4(hostname) && hostname.startsWith("127."));
  return protocol === "https:" || isLoopback;
}

function isHttpUrl(url: string): boolean {
  return /^https?:\/\//.test(url) && URL.canParse(url);
}

function rotate<T>(items: readonly T[], turn: number): T[] {
  const index = turn % Math.max(items.length, 1);
  return [...items.slice(index), ...items.slice(0, index)];
}

export class Attempt {
  /** The endpoint's at the start of the attempt. */
  readonly departureCount: number;
  readonly #startedAt = performance.now();

  constructor(
    readonly endpoint: Endpoint,
    readonly slot: number | undefined,
    readonly isCopy: boolean,
  ) {
    this.departureCount = endpoint.departureCount;
  }

  /** Returns the time until the next call of `Router.checkLateAttempt`. */
  getCheckDelayMs(): number {
    const ageMs = performance.now() - this.#startedAt;
    const intervalMs = Math.min(ageMs / STALL_CHECK_DIVISOR, MAX_STALL_CHECK_INTERVAL_MS);
    return Math.ceil(Math.max(LATE_REPLY_DELAY_MS - ageMs, intervalMs));
  }
}

export class Router {
  readonly cluster = new ClusterIdentity();
  readonly #givenEndpoints: Endpoint[];
  /** By URL: the processes of the last map, and those that replies have named since. */
  #members = new Map<string, Endpoint>();
  /** By slot. */
  #owners: (Endpoint | undefined)[] = new Array(SLOT_COUNT);
  #mapVersion = 0;
  #nextMapFetchAt = 0;
  #turn = 0;

  constructor(
    urls: readonly string[],
    private readonly hasToken: boolean,
    private readonly usesOnlyGivenUrls: boolean,
    private readonly fetchPath: FetchPath,
  ) {
    if (urls.length === 0 || !urls.every(isHttpUrl)) {
      throw new TypeError(`urls must be one or more http:// or https:// URLs, not ${JSON.stringify(urls)}`);
    }
    if (hasToken && !urls.every(isConfidential)) {
      throw new TypeError(`urls ${JSON.stringify(urls)} would send the token unencrypted; use https://`);
    }
    this.#givenEndpoints = urls.map((url) => new Endpoint(url.replace(/\/+$/, ""), "given"));
  }

  /** If every endpoint is suspected, the given ones take turns. */
  chooseEndpoint(slot?: number): Endpoint {
    const turn = this.#turn++;
    return (
      this.#findUsableEndpoint(slot, turn) ?? (this.#givenEndpoints[turn % this.#givenEndpoints.length] as Endpoint)
    );
  }

  /** Returns `failed` if no other endpoint is usable, as behind a load balancer. */
  chooseOtherEndpoint(failed: Endpoint): Endpoint {
    return this.#findUsableEndpoint(undefined, this.#turn++, failed) ?? failed;
  }

  /** Throws `TransportError` for a response of another cluster. */
  recordResponse({ endpoint, slot }: Attempt, response: Response): void {
    if (!this.verifyResponse(endpoint, response)) {
      const cause = "the URL leads to another cluster than this client's; a replaced cluster needs a new client";
      throw new TransportError(endpoint.url, cause, response.isSuccess || response.getError().outcome === "unknown");
    }
    endpoint.recordReply();
    const ownerUrl = response.headers["quirelog-owner"];
    if (slot !== undefined && ownerUrl && this.#owners[slot]?.url !== ownerUrl) {
      const owner = this.#findOrCreateEndpoint(endpoint, ownerUrl);
      this.#owners[slot] = owner;
      this.#members.set(ownerUrl, owner);
      void this.#fetchMapIfDue(endpoint);
    }
  }

  /** Returns whether `response` is the cluster's. Otherwise `source` is suspected. */
  verifyResponse(source: Endpoint, response: Response): boolean {
    const isOwn = this.cluster.verifyResponse(source.isGiven, response);
    source.isSuspected ||= !isOwn;
    return isOwn;
  }

  /**
   * Returns the endpoint for another copy, if the attempt's process has stopped replying or has left the cluster.
   *
   * Behind a load balancer the process is unknown, so any departure counts. For an attempt that is itself a copy, only
   * a departure counts: otherwise a starved cluster would get copy after copy.
   */
  checkLateAttempt({ endpoint, slot, isCopy, departureCount }: Attempt): Endpoint | undefined {
    void endpoint.probeIfDue(this.#sendProbe);
    const hasDeparted = endpoint.departureCount !== departureCount;
    if (hasDeparted || (endpoint.isSuspected && !isCopy)) {
      const other = this.#findUsableEndpoint(slot, this.#turn++, endpoint);
      if (other || hasDeparted) {
        return other ?? endpoint;
      }
    }
    if (slot !== undefined && performance.now() >= this.#nextMapFetchAt) {
      void this.#fetchMapIfDue(this.chooseEndpoint());
    }
    return undefined;
  }

  /** A load balancer need not route /healthz, but a named URL may lead to another service from here. */
  readonly #sendProbe = async (endpoint: Endpoint): Promise<boolean> => {
    const response = await this.fetchPath(endpoint, "/healthz", BACKGROUND_TIMEOUT_MS);
    return !!response && (endpoint.isGiven || response.isSuccess) && this.verifyResponse(endpoint, response);
  };

  /** Prefers the session's owner, then the given URLs in turn, then the other processes. */
  #findUsableEndpoint(slot: number | undefined, turn: number, excluded?: Endpoint): Endpoint | undefined {
    const owner = slot === undefined ? undefined : this.#owners[slot];
    if (owner && owner !== excluded && this.#checkUsable(owner)) {
      return owner;
    }
    const candidates = [...rotate(this.#givenEndpoints, turn), ...rotate([...this.#members.values()], turn)];
    return candidates.find((other) => other !== excluded && this.#checkUsable(other));
  }

  /** Returns whether a new request may go to `endpoint`. A suspected one is probed in the background. */
  #checkUsable(endpoint: Endpoint): boolean {
    if (endpoint.isSuspected) {
      void endpoint.probeIfDue(this.#sendProbe);
    }
    return !endpoint.isSuspected;
  }

  /** `source` is the endpoint that named `url` as a serving process. */
  #findOrCreateEndpoint(source: Endpoint, url: string): Endpoint {
    const known = this.#members.get(url) ?? this.#givenEndpoints.find((given) => given.url === url);
    if (known) {
      known.mayBeLoadBalancer = false;
      return known;
    }
    const hasSameScheme = isHttpUrl(url) && url.split(":")[0] === source.url.split(":")[0];
    const isAllowed = !this.usesOnlyGivenUrls && hasSameScheme && (!this.hasToken || isConfidential(url));
    return new Endpoint(url, isAllowed ? "named" : "forbidden");
  }

  /** Fetches may overlap, because a load balancer may have sent the previous one to a silent process. */
  async #fetchMapIfDue(source: Endpoint): Promise<void> {
    if (performance.now() < this.#nextMapFetchAt) {
      return;
    }
    this.#nextMapFetchAt = performance.now() + MAP_FETCH_INTERVAL_MS;
    const response = await this.fetchPath(source, `/v1/slots?known_version=${this.#mapVersion}`, BACKGROUND_TIMEOUT_MS);
    // After an error, the next outdated owner or late request starts another fetch.
    const map = response && this.verifyResponse(source, response) ? response.findSuccessBody() : undefined;
    const { map_version: version, urls, owners } = Object(map);
    if (version > this.#mapVersion && Array.isArray(urls) && owners?.length === SLOT_COUNT) {
      this.#mapVersion = version;
      this.#installMap(
        urls.map((url) => this.#findOrCreateEndpoint(source, url)),
        owners,
      );
    }
  }

  #installMap(endpoints: Endpoint[], ownerIndexes: (number | null)[]): void {
    const departed = [...this.#members.values()].filter((member) => !endpoints.includes(member));
    this.#owners = ownerIndexes.map((index) => (index === null ? undefined : endpoints[index]));
    this.#members = new Map(endpoints.map((endpoint) => [endpoint.url, endpoint]));
    for (const endpoint of departed) {
      endpoint.isSuspected = true;
      endpoint.departureCount++;
    }
    for (const endpoint of this.#givenEndpoints) {
      endpoint.departureCount += endpoint.mayBeLoadBalancer ? departed.length : 0;
    }
  }
}
