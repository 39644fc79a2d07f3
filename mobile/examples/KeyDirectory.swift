import Foundation
import Mobile

/// Looks up and publishes device keys. Every call blocks, so use a background queue.
final class KeyDirectory {
    private let client: MobileClient

    init(genesisJSON: String, stateDirectory: URL, signingKey: String = "") throws {
        let config = MobileNewConfig(genesisJSON, stateDirectory.path)!
        config.signingKey = signingKey
        var error: NSError?
        guard let client = MobileOpen(config, &error) else { throw error! }
        self.client = client
    }

    /// Returns the device key of each contact that has one.
    func findDeviceKeys(of contacts: [String]) throws -> [String: Data] {
        let queries = MobileNewQueryList()!
        contacts.forEach { queries.add("\($0)/device", knownVersion: 0) }
        let items = try client.getMany(queries)
        var deviceKeys: [String: Data] = [:]
        for (index, contact) in contacts.enumerated() {
            deviceKeys[contact] = try items.get(index).value
        }
        return deviceKeys
    }

    /// Returns false if the write is pending. The client then sends it again, also after a restart.
    func publishDeviceKey(_ deviceKey: Data, for name: String) throws -> Bool {
        do {
            _ = try client.put("\(name)/device", value: deviceKey)
            return true
        } catch let error where MobileGetErrorCode(error.localizedDescription) == MobileErrorUnknownOutcome {
            return false
        }
    }

    /// Returns once the provider can no longer drop the revocation.
    func revokeDeviceKey(for name: String) throws {
        _ = try client.wait(untilSaved: client.delete("\(name)/device"), timeoutMillis: 60_000)
    }

    /// Call it in a background task when the app leaves the foreground.
    func attestSession() throws { try client.attest() }

    func close() throws { try client.close() }
}
