import java.io.Closeable
import java.io.File
import mobile.Config
import mobile.Mobile
import mobile.QueryList

/** Looks up and publishes device keys. Every call blocks, so use Dispatchers.IO on Android. */
class KeyDirectory(genesisJson: String, stateDirectory: File, signingKey: String = "") : Closeable {
    private val client = Mobile.open(Config(genesisJson, stateDirectory.path).also { it.signingKey = signingKey })

    /** Returns the device key of each contact that has one. */
    fun findDeviceKeys(contacts: List<String>): Map<String, ByteArray> {
        val queries = QueryList()
        contacts.forEach { queries.add("$it/device", 0) }
        val items = client.getMany(queries)
        return contacts.mapIndexedNotNull { index, contact -> items.get(index.toLong()).value?.let { contact to it } }.toMap()
    }

    /** Returns false if the write is pending. The client then sends it again, also after a restart. */
    fun publishDeviceKey(name: String, deviceKey: ByteArray): Boolean =
        try {
            client.put("$name/device", deviceKey)
            true
        } catch (error: Exception) {
            if (Mobile.getErrorCode(error.message) != Mobile.ErrorUnknownOutcome) throw error
            false
        }

    /** Returns once the provider can no longer drop the revocation. */
    fun revokeDeviceKey(name: String) {
        client.waitUntilSaved(client.delete("$name/device"), 60_000)
    }

    /** Call it when the app leaves the foreground. */
    fun attestSession() = client.attest()

    override fun close() = client.close()
}
