// One ns-3 lr-wpan device for each mote, which mesh.py drives in lock step with the motes.
// The PHY, the MAC and its CSMA-CA are ns-3's own, at their defaults. Only the channel is made here.

#include "ns3/core-module.h"
#include "ns3/lr-wpan-module.h"
#include "ns3/network-module.h"
#include "ns3/spectrum-module.h"

#include <deque>
#include <map>
#include <vector>

namespace frostline {

using namespace ns3;
using namespace ns3::lrwpan;

// Every link is this strong, far above the noise, so that ns-3 loses frames only to other frames.
// The caller then draws for the link's own losses.
constexpr double LINK_GAIN = 1e-6;
constexpr size_t QUEUE_MAX = 256;  // as in rivals/csma.py

// Takes a signal to just those motes that the sender has a link to.
class ListedLinks : public SpectrumChannel {
public:
    std::map<SpectrumPhy*, std::vector<Ptr<SpectrumPhy>>> links;

    void StartTx(Ptr<SpectrumSignalParameters> sent) override {
        for (auto& receiver : links[PeekPointer(sent->txPhy)]) {
            Ptr<SpectrumSignalParameters> heard = sent->Copy();
            *heard->psd *= LINK_GAIN;
            Simulator::ScheduleNow([receiver, heard]() { receiver->StartRx(heard); });
        }
    }
    void AddRx(Ptr<SpectrumPhy>) override {}
    void RemoveRx(Ptr<SpectrumPhy>) override {}
    std::size_t GetNDevices() const override { return 0; }
    Ptr<NetDevice> GetDevice(std::size_t) const override { return nullptr; }
};

// A frame that has just ended on the air, and the motes whose radio received it.
struct Aired {
    int sender;
    std::vector<int> receivers;
};

class Network {
public:
    std::vector<Aired> aired;  // by the last call of `run`
    std::vector<int> dropped;  // the senders of frames that never got the channel

    // A frame is dropped once `accesses` runs of CSMA-CA have failed. The standard makes one.
    Network(int motes, int seed, int accesses) : m_accesses(accesses), m_motes(motes) {
        Simulator::Destroy();  // of an earlier run, so that time begins again
        RngSeedManager::SetRun(seed);
        for (int mote = 0; mote < motes; mote++) {
            Ptr<LrWpanNetDevice> device = m_motes[mote].device = CreateObject<LrWpanNetDevice>();
            device->SetChannel(m_channel);
            CreateObject<Node>()->AddDevice(device);
            device->AssignStreams(10 * mote);
            Ptr<LrWpanMac> mac = device->GetMac();
            mac->SetPanId(0);
            mac->SetShortAddress(Mac16Address(uint16_t(mote)));
            mac->SetMcpsDataConfirmCallback(McpsDataConfirmCallback(
                [this, mote](McpsDataConfirmParams confirm) { OnConfirm(mote, confirm.m_status); }));
            mac->SetMcpsDataIndicationCallback(McpsDataIndicationCallback(
                [this, mote](McpsDataIndicationParams heard, Ptr<Packet>) {
                    m_motes[heard.m_srcAddr.ConvertToInt()].receivers.push_back(mote);
                }));
        }
    }

    void link(int sender, int receiver) {
        m_channel->links[PeekPointer(Phy(sender))].push_back(Phy(receiver));
    }

    // Returns whether the sender's queue had room. The frame's bytes stay with the caller.
    bool send(int sender, int size) {
        auto& queue = m_motes[sender].sizes;
        if (queue.size() >= QUEUE_MAX) return false;
        queue.push_back(size);
        if (queue.size() == 1) Request(sender);
        return true;
    }

    // Runs until that time, or until a frame has left its queue. Returns the time reached.
    double run(double until_s) {
        aired.clear();
        dropped.clear();
        EventId stop = Simulator::Stop(Max(Seconds(until_s) - Simulator::Now(), Time(0)));
        Simulator::Run();
        Simulator::Remove(stop);
        return Simulator::Now().GetSeconds();
    }

private:
    struct Mote {
        Ptr<LrWpanNetDevice> device;
        std::deque<int> sizes;       // of its queued frames
        int failures = 0;            // of the first one
        std::vector<int> receivers;  // of the first one
    };

    Ptr<LrWpanPhy> Phy(int mote) { return m_motes[mote].device->GetPhy(); }

    void Request(int sender) {
        McpsDataRequestParams request;
        request.m_dstAddr = Mac16Address::GetBroadcast();
        Mote& mote = m_motes[sender];
        mote.device->GetMac()->McpsDataRequest(request, Create<Packet>(mote.sizes.front()));
    }

    // The sender is told before its receivers are, and its MAC has yet to tidy up, so the rest waits.
    void OnConfirm(int sender, MacStatus status) {
        NS_ABORT_IF(status != MacStatus::SUCCESS && status != MacStatus::CHANNEL_ACCESS_FAILURE);
        Simulator::Schedule(NanoSeconds(1), [this, sender, status]() {
            Mote& mote = m_motes[sender];
            if (status == MacStatus::SUCCESS || ++mote.failures == m_accesses) {
                if (status == MacStatus::SUCCESS) aired.push_back({sender, mote.receivers});
                else dropped.push_back(sender);
                mote.receivers.clear();
                mote.failures = 0;
                mote.sizes.pop_front();
                Simulator::Stop();
            }
            if (!mote.sizes.empty()) Request(sender);
        });
    }

    int m_accesses;
    std::vector<Mote> m_motes;
    Ptr<ListedLinks> m_channel = CreateObject<ListedLinks>();
};

}  // namespace frostline
