/** The lock under which serving processes run the workflows that they suspect of having killed a worker. */

interface LockRequest {
  /** The stream that has made it. */
  owner: object;
  lockId: number;
  grant(): void;
}

export class IsolationLock {
  /** The first one holds the lock. */
  #requests: LockRequest[] = [];

  acquire(request: LockRequest): void {
    if (this.#requests.push(request) === 1) {
      request.grant();
    }
  }

  /** Without `lockId`, it removes all requests of `owner`. */
  release(owner: object, lockId?: number): void {
    const [holder] = this.#requests;
    this.#requests = this.#requests.filter(
      (request) => request.owner !== owner || request.lockId !== (lockId ?? request.lockId),
    );
    if (this.#requests[0] !== holder) {
      this.#requests[0]?.grant();
    }
  }
}
