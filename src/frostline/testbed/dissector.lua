-- Names Frostline's frames in Wireshark:  tshark -X lua_script:FILE.lua -r FILE
local kinds = { $kinds } -- by the first byte
local tag_bytes, dispatch = $tag_bytes, $dispatch
local is_csl = $is_csl -- the other link layers give the same first bytes other meanings
local csl_frames = { "Call", "Ack", "Beacon" } -- by the top three bits (docs/formats.md)

local frostline = Proto("frostline", "Frostline mesh")
local kind = ProtoField.string("frostline.kind", "Kind")
local body = ProtoField.bytes("frostline.body", "Body")
local tag = ProtoField.bytes("frostline.tag", "Tag")
local link = ProtoField.string("frostline.link", "Link frame")
local level = ProtoField.uint8("frostline.level", "Level of sampling", base.DEC, nil, 0x07)
local stamp = ProtoField.uint24("frostline.stamp", "Stamp")
local sequence = ProtoField.uint8("frostline.sequence", "Sequence number")
local train = ProtoField.uint8("frostline.train", "Frames of its train")
local number = ProtoField.uint8("frostline.number", "Number in its series")
local carries = ProtoField.string("frostline.carries", "Carries")
frostline.fields = { kind, body, tag, link, level, stamp, sequence, train, number, carries }

-- After its six bytes a call may have a train's four integers, and then messages, each after its length.
local function add_call(tree, frame)
    local at, names = 6, {}
    tree:add(sequence, frame(4, 1))
    if frame(0, 1):bitfield(4) == 1 and at < frame:len() then
        tree:add(train, frame(at, 1))
        local integers = 0
        while integers < 4 and at < frame:len() do
            integers = integers + (frame(at, 1):uint() < 128 and 1 or 0)
            at = at + 1
        end
    end
    while at + 1 < frame:len() do
        local first = frame(at + 1, 1):uint()
        names[#names + 1] = kinds[first] or "?"
        tree:add(carries, frame(at + 1, 1), names[#names])
        at = at + 1 + frame(at, 1):uint()
    end
    return names
end

-- The frame is without its tag. Returns a line about it.
local function add_csl(tree, frame, name)
    tree:add(link, frame(0, 1), name)
    if name ~= "Beacon" then
        tree:add(level, frame(0, 1))
    end
    if frame:len() >= 4 then -- most acknowledgements have no stamp
        tree:add(stamp, frame(1, 3))
    end
    if frame:len() >= 6 and name == "Beacon" then
        tree:add(number, frame(5, 1))
    end
    local names = frame:len() >= 6 and name == "Call" and add_call(tree, frame) or {}
    return "Link " .. name .. (#names > 0 and ": " .. table.concat(names, ", ") or "")
end

frostline:register_heuristic("wpan", function(bytes, packet, root)
    if bytes:len() < 2 or bytes(0, 1):uint() ~= dispatch then
        return false
    end
    local first = bytes(1, 1):uint()
    local name = kinds[first] or "Link" -- the link layer's own
    local tree = root:add(frostline, bytes())
    tree:add(kind, bytes(1, 1), name)
    local body_bytes = bytes:len() - 2 - tag_bytes
    if body_bytes >= 1 then
        tree:add(body, bytes(2, body_bytes))
    end
    if body_bytes >= 0 then -- a rival link layer's probes and acknowledgements may have no tag
        tree:add(tag, bytes(2 + body_bytes))
    end
    local of_csl = is_csl and body_bytes >= 0 and csl_frames[math.floor(first / 32)]
    packet.cols.protocol = "Frostline"
    packet.cols.info = of_csl and add_csl(tree, bytes(1, body_bytes + 1), of_csl) or name
    return true
end)
