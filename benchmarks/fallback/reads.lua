-- Reads uniformly random keys, and counts the answers without status 200 and a value of the right size.
local threads = {}
function setup(thread) thread:set("seed", #threads); table.insert(threads, thread) end
function init() math.randomseed(os.time() + seed); invalidCount = 0 end
function request() return wrk.format("GET", "/demo/" .. math.random(100000)) end
function response(status, _, body) if status ~= 200 or #body ~= 64 then invalidCount = invalidCount + 1 end end
function done() for _, thread in ipairs(threads) do print("invalid answers: " .. thread:get("invalidCount")) end end
