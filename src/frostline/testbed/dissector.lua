-- Names Frostline's frames in Wireshark:  tshark -X lua_script:FILE.lua -r FILE
local kinds = { $kinds }
local coded, repeated, tag_bytes, dispatch = $coded, $repeated, $tag_bytes, $dispatch

local frostline = Proto("frostline", "Frostline mesh")
local kind = ProtoField.string("frostline.kind", "Kind")
local batch = ProtoField.uint8("frostline.batch", "Batch")
local body = ProtoField.bytes("frostline.body", "Body")
local tag = ProtoField.bytes("frostline.tag", "Tag")
frostline.fields = { kind, batch, body, tag }

frostline:register_heuristic("wpan", function(bytes, packet, root)
    if bytes:len() < 2 or bytes(0, 1):uint() ~= dispatch then
        return false
    end
    local first = bytes(1, 1):uint()
    local name = first >= coded and "Coded" or kinds[first + 1] or "Link" -- the link layer's own
    local tree = root:add(frostline, bytes())
    tree:add(kind, bytes(1, 1), name)
    if first >= coded then
        tree:add(batch, bytes(1, 1), first % repeated)
    end
    local body_bytes = bytes:len() - 2 - tag_bytes
    if body_bytes >= 1 then -- a link layer's probes and acknowledgements may have no tag
        tree:add(body, bytes(2, body_bytes))
        tree:add(tag, bytes(2 + body_bytes))
    end
    packet.cols.protocol = "Frostline"
    packet.cols.info = name
    return true
end)
